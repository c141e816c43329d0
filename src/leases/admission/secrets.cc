#include "leases/admission/secrets.h"

#include <boost/pfr/core.hpp>

#include <concepts>
#include <type_traits>

#include "leases/operations/operations.h"
#include "wire/codec.h"

namespace tidelock::leases {
namespace {

// Finds the secrets by their type, so that a new operation cannot be forgotten here.
template <class T>
void hash_each(T& value, SecretHash hash) {
  if constexpr (std::same_as<T, Secret>) {
    value.value = hash(value.value);
  } else if constexpr (requires { value.valueless_by_exception(); }) {
    std::visit([&](auto& alternative) { hash_each(alternative, hash); }, value);
  } else if constexpr (requires { value.has_value(); }) {
    if (value) hash_each(*value, hash);
  } else if constexpr (requires { value.begin(); }) {
    for (auto& element : value) hash_each(element, hash);
  } else if constexpr (std::is_aggregate_v<T>) {
    boost::pfr::for_each_field(value, [&](auto& field) { hash_each(field, hash); });
  }
}

}  // namespace

ByteView hash_secrets(ByteView request, SecretHash hash, Bytes& buffer) {
  std::optional decoded = wire::decode<Request>(request);
  return hash_secrets(decoded, hash, buffer);
}

ByteView hash_secrets(std::optional<Request>& decoded, SecretHash hash, Bytes& buffer) {
  if (!decoded) return {};
  hash_each(*decoded, hash);
  buffer.clear();
  wire::put(buffer, *decoded);
  return buffer;
}

}  // namespace tidelock::leases
