#include "seal/drop.h"

#include <fmt/core.h>

#include <array>

#include "seal/packet.h"

namespace tidelock::seal {

std::string_view name(Drop drop) {
  constexpr std::array<std::string_view, static_cast<std::size_t>(Drop::kLast) + 1> kNames{
      "malformed", "other_version", "unknown_epoch",  "forged",
      "replayed",  "misdirected",   "too_many_hellos"};
  return kNames[static_cast<std::size_t>(drop)];
}

std::string Complaint::explain() const {
  switch (why) {
    case Drop::kOtherVersion:
      return fmt::format(
          "the cluster speaks wire version {} and this program speaks version {}; use a release "
          "that matches the cluster's",
          their_version, kVersion);
    case Drop::kUnknownEpoch:
      return "the cluster does not accept this key: it comes from a cluster key that was retired, "
             "or that the servers do not have yet; ask an operator for a current one";
    default:
      return "the cluster does not accept this key; check that it was made for the cluster at "
             "this address";
  }
}

}  // namespace tidelock::seal
