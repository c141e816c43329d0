#include "leases/urgency.h"

#include "leases/operations.h"
#include "wire/codec.h"

namespace tidelock::leases {

bool is_urgent(ByteView body) {
  const std::optional request = wire::decode<Request>(body);
  const Write* write = request ? std::get_if<Write>(&*request) : nullptr;
  if (write == nullptr) return false;
  const Operation& operation = write->operation;
  return std::holds_alternative<Renew>(operation) || std::holds_alternative<Confirm>(operation) ||
         std::holds_alternative<Release>(operation);
}

}  // namespace tidelock::leases
