#include "leases/urgency.h"

#include "wire/codec.h"

namespace tidelock::leases {

bool is_urgent(const Request& request) {
  const auto* write = std::get_if<Write>(&request);
  if (write == nullptr) return false;
  const Operation& operation = write->operation;
  return std::holds_alternative<Renew>(operation) || std::holds_alternative<Confirm>(operation) ||
         std::holds_alternative<Release>(operation);
}

bool is_urgent_encoded(ByteView request) {
  const std::optional decoded = wire::decode<Request>(request);
  return decoded && is_urgent(*decoded);
}

}  // namespace tidelock::leases
