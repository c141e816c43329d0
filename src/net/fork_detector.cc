#include "net/fork_detector.h"

#include <sys/mman.h>

#include "base/error.h"
#include "net/descriptor.h"

namespace tidelock::net {
namespace {

char* map_page_that_a_fork_wipes() {
  void* page = ::mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) throw Error("cannot map a page: {}", last_error());
  if (::madvise(page, 1, MADV_WIPEONFORK) != 0) {
    ::munmap(page, 1);
    throw Error("this kernel lacks MADV_WIPEONFORK, so a fork would go unnoticed; use Linux 4.14+");
  }
  return static_cast<char*>(page);
}

}  // namespace

ForkDetector::ForkDetector() : page_(map_page_that_a_fork_wipes()) { *page_ = 1; }

ForkDetector::~ForkDetector() { ::munmap(const_cast<char*>(page_), 1); }

}  // namespace tidelock::net
