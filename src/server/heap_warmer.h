#pragma once

#include <thread>

namespace tidelock::server {

// The first touch of a huge page makes the kernel clear it, and in a virtual machine may make the
// host find the memory: 0.1 to 7 ms. A growing log touches several a second. So while this exists,
// the main thread's heap grows in long strides, and another thread touches each before it is
// needed.
class HeapWarmer {
 public:
  HeapWarmer();

 private:
  std::jthread thread_;
};

}  // namespace tidelock::server
