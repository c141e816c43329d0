// The limits on requests for records that need no state. Clients check them too.
#pragma once

#include "leases/admission/validation.h"

namespace tidelock::leases {

[[nodiscard]] Problem find_problem_in_space(ByteView name);
[[nodiscard]] Problem find_problem_in(const RecordWrite& write);
[[nodiscard]] Problem find_problem_in(const RecordWrite::GrantAnchor& grant);
[[nodiscard]] Problem find_problem_in(const RecordRead& read);
[[nodiscard]] Problem find_problem_in(const KeyRange& keys);
[[nodiscard]] Problem find_problem_in(const Commit& commit, std::size_t encoded_size);

}  // namespace tidelock::leases
