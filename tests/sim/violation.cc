#include "sim/violation.h"

namespace tidelock {

// The linker takes this in place of the one in base, which aborts.
void invariant_broken(std::string_view what, std::source_location where) {
  sim::violated(fmt::format("{} | {}:{}", what, where.file_name(), where.line()));
}

void sim::violated(const std::string& what) { throw Violation(what); }

}  // namespace tidelock
