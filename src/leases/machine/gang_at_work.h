#pragma once

#include <array>
#include <exception>

#include "leases/tables/name.h"

namespace tidelock::leases {

// For the report of a crash. Most of a gang's work is no request's, and its requests have no name.
// While one of these lives, its thread works on the gang of that lease, which may be null.
class GangAtWork {
 public:
  struct Note {  // A copy, since the work can end the lease.
    std::array<char, 100> name;
    std::size_t size;
    PrincipalId owner;
  };
  static inline thread_local Note note{};  // With no name, there is none.

  explicit GangAtWork(const Claim* lease) : is_outermost_(note.size == 0) {
    if (!is_outermost_ || lease == nullptr) return;
    note.size = lease->name->text.view().copy(note.name.data(), note.name.size());
    note.owner = lease->owner;
  }
  GangAtWork(const GangAtWork&) = delete;
  ~GangAtWork() {
    if (is_outermost_ && std::uncaught_exceptions() == 0) note.size = 0;
  }

 private:
  bool is_outermost_;
};

}  // namespace tidelock::leases
