// Access to the files that a release wrote. See README.md.
//
// `record` compiles this folder against that release too, with GOLDEN_RECORDS defined. Only that
// build can write a golden file.
#pragma once

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <functional>
#include <sstream>

#include "base/error.h"
#include "wire/codec.h"

namespace tidelock::golden {

inline Bytes contents_of(const std::filesystem::path& path) {
  const std::ifstream in(path, std::ios::binary);
  if (!in) throw Error("cannot read {}; see tests/golden/README.md", path.string());
  return (std::ostringstream() << in.rdbuf()).str();
}

// What `make` returned in that release.
inline Bytes recorded(const std::string& file,
                      [[maybe_unused]] const std::function<Bytes()>& make) {
  const std::filesystem::path path = std::filesystem::path(GOLDEN_FILES) / file;
#ifdef GOLDEN_RECORDS
  if (!exists(path)) {
    const Bytes made = make();
    std::ofstream(path, std::ios::binary) << made;
  }
#endif
  return contents_of(path);
}

inline void expect_as_recorded(const std::string& file, const std::string& text) {
  std::istringstream theirs(recorded(file, [&] { return text; }));
  std::istringstream ours(text);
  for (int number = 1; theirs || ours; ++number) {
    std::string released, now;
    std::getline(theirs, released);
    std::getline(ours, now);
    ASSERT_EQ(released, now) << GOLDEN_FILES "/" << file << ":" << number
                             << ": that release would disagree; see docs/internals/formats.md";
  }
}

inline std::string hex(ByteView bytes) {
  return absl::BytesToHexString({bytes.data(), bytes.size()});
}

// Lines of a name and some bytes, which are compared with a golden file at the end of the scope.
class Listing {
 public:
  explicit Listing(std::string file) : file_(std::move(file)) {}
  ~Listing() { EXPECT_NO_THROW(expect_as_recorded(file_, text_)); }

  void text(std::string_view name, const auto& value) {
    text_ += fmt::format("{} {}\n", name, value);
  }
  void bytes(std::string_view name, ByteView value) { text(name, hex(value)); }

  // Lists the value's encoding, and checks that the encoding can be read back.
  template <class T>
  void add(std::string_view name, const T& value) {
    const Bytes encoded = wire::encode(value);
    bytes(name, encoded);
    const std::optional decoded = wire::decode<T>(encoded);
    EXPECT_TRUE(decoded && wire::encode(*decoded) == encoded) << name;
  }

  template <class Enum>
  void add_values(std::string_view name, std::initializer_list<Enum> values) {
    add(name, std::vector(values));
  }

 private:
  std::string file_;
  std::string text_;
};

}  // namespace tidelock::golden
