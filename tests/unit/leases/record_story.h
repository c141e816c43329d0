// A space, and a ledger that follows the writes to it.
#pragma once

#include "support/record_ledger.h"
#include "unit/leases/harness.h"

namespace tidelock::leases {

using RecordPut = Commit::Put;
using RecordDelete = Commit::Delete;
inline const KeyRange kAllKeys{"", ""};

// The steps of a commit, of which the last is its Finish.
inline std::vector<RecordWrite> steps_of(const Bytes& space, const Commit& commit,
                                         UploadId upload) {
  std::vector<RecordWrite> steps;
  Bytes rest = wire::encode(commit);
  std::uint8_t parts = 0;
  for (; rest.size() > kMaxCommitPart; rest.erase(0, kMaxCommitPart)) {
    steps.push_back({space, RecordWrite::Stage{upload, parts++, rest.substr(0, kMaxCommitPart)}});
  }
  steps.push_back({space, RecordWrite::Finish{upload, parts, rest}});
  return steps;
}

inline std::vector<Record> records_in(ByteView page) {
  std::vector<Record> records;
  wire::decode_each<ByteView>(
      page, [&](ByteView one) { records.push_back(wire::decode<Record>(one).value()); });
  return records;
}

class RecordStory : public Story {
 protected:
  explicit RecordStory(SpaceQuota quota = {.rate = 1'000'000'000}) {
    EXPECT_TRUE(is<Spaces>(write({"s", RecordWrite::Add{quota}})));
  }

  Result write(const RecordWrite& step) {
    Result result = ada.write(step);
    EXPECT_EQ(ledger.on_write(step, result), std::nullopt);
    return result;
  }
  Result commit(const Commit& commit) {
    Result last;
    for (const RecordWrite& step : steps_of("s", commit, {++service.last_unique}))
      last = write(step);
    return last;
  }
  Token put(const Bytes& key, const Bytes& value = "v") {
    return as<Committed>(commit({.changes = {RecordPut{key, value}}})).revision;
  }
  Result erase(const KeyRange& keys) { return commit({.changes = {RecordDelete{keys}}}); }
  Result swap(const Bytes& key, Token revision) {
    return commit({{{{key}, revision == Token{} ? 0U : 1U, revision}}, {RecordPut{key, "new"}}});
  }
  SpaceInfo info() {
    return as<Spaces>(service.send(RecordRead{"s", RecordRead::Describe{}})).spaces.at(0);
  }

  // The first slice, with the bytes of the whole page. `between` runs before each other slice.
  RecordSlice page(
      auto query, const std::function<void()>& between = [] {}) {
    auto whole = as<RecordSlice>(service.send(RecordRead{"s", query}));
    for (query.at = whole.at;
         whole.bytes.size() == (query.offset += kSliceBytes) && whole.bytes.size() < whole.size;) {
      between();
      whole.bytes += as<RecordSlice>(service.send(RecordRead{"s", query})).bytes;
    }
    whole.more |= whole.bytes.size() < whole.size;
    whole.bytes.resize(std::min<std::size_t>(whole.bytes.size(), whole.size));
    return whole;
  }
  std::vector<Record> list(
      Token at = {}, const std::function<void()>& between = [] {}) {
    std::vector<Record> all;
    for (Bytes from;; ++pages) {
      const RecordSlice got = page(RecordRead::List{{from, 0}, at, 0, 0}, between);
      const std::vector records = records_in(got.bytes);
      all.insert(all.end(), records.begin(), records.end());
      if (!got.more) return all;
      at = got.at;
      if (!got.skip_to.empty()) from = got.skip_to;
      if (!records.empty()) from = records.back().key + '\0';
    }
  }
  std::vector<Record> changes_after(Token after) {
    std::vector<Record> all;
    for (RecordSlice got{.at = after, .more = true}; got.more; ++pages) {
      got = page(RecordRead::Changes{{"", 0}, got.at});
      const std::vector records = records_in(got.bytes);
      EXPECT_TRUE(all.empty() || records.empty() || all.back().revision < records[0].revision);
      all.insert(all.end(), records.begin(), records.end());
    }
    return all;
  }
  bool is_gone_at(Token at) {
    return is<HistoryGone>(service.send(RecordRead{"s", RecordRead::List{{"", 0}, at, 0, 0}}));
  }
  bool is_gone_after(Token after) {
    return is<HistoryGone>(service.send(RecordRead{"s", RecordRead::Changes{{"", 0}, after}}));
  }
  bool agrees(const std::vector<Record>& listed, Token at) {
    return wire::encode(listed) == wire::encode(ledger.list("s", kAllKeys, at));
  }
  static Bytes numbered(int number) { return fmt::format("{:06}", number); }

  support::RecordLedger ledger;
  int pages = 0;
};

MATCHER_P2(FailsAs, why, words, "") {
  const auto* failed = std::get_if<Failed>(&arg);
  if (failed != nullptr) *result_listener << failed->message;
  return failed != nullptr && failed->reason == why && failed->message.find(words) != Bytes::npos;
}

}  // namespace tidelock::leases
