#pragma once

#include <string>
#include <string_view>
#include <utility>

namespace tidelock::net {

// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  // Takes the result of a system call, and throws "cannot `action`: ..." if that failed.
  Descriptor(int result, std::string_view action);
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept;
  ~Descriptor();

  [[nodiscard]] int get() const { return fd_; }

 private:
  int fd_ = -1;
};

// What errno says, in words.
[[nodiscard]] std::string last_error();

// Throws "cannot `action`: ..." if the result of a system call is negative.
void require(long result, std::string_view action);

}  // namespace tidelock::net
