#pragma once

namespace tidelock::net {

// Tells a forked child from the process that made this object. A process id cannot, since a child
// in a new PID namespace may have its parent's. So this is a page that the kernel zeroes in a
// child.
class ForkDetector {
 public:
  ForkDetector();  // Throws an Error if the kernel cannot do that.
  ForkDetector(const ForkDetector&) = delete;
  ForkDetector& operator=(const ForkDetector&) = delete;
  ~ForkDetector();

  [[nodiscard]] bool in_child() const { return *page_ == 0; }

 private:
  volatile char* page_;
};

}  // namespace tidelock::net
