// How the names of a gang travel. Each is the length that it shares with the one before it, and
// then the rest as Bytes. So a thousand machines of one fleet take a few bytes each.
#pragma once

#include <optional>
#include <vector>

#include "leases/admission/validation.h"

namespace tidelock::leases {

void pack_name(Bytes& packed, ByteView previous, ByteView name);
// Nothing if they are malformed, not in rising order, or more than kMaxPartNames.
[[nodiscard]] std::optional<std::vector<Bytes>> unpack_names(ByteView packed);

// What a client sends for one gang.
struct GangPlan {
  decltype(GangStep::digest) digest;
  std::uint32_t size = 0;
  std::vector<GangStep::Add> parts;
};

// Fills `plan`, unless the names have a problem.
[[nodiscard]] Problem plan_gang(std::vector<Bytes> names, GangPlan& plan);
[[nodiscard]] Problem in_gang_step(const GangStep& step, const Limits& limits);

}  // namespace tidelock::leases
