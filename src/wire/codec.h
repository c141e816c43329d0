// One encoding for every message and record, derived from its C++ type:
//
//   unsigned, bool, enum, Ordinal   varint
//   duration, time point            varint of its count
//   Opaque, Opaque128               8 or 16 bytes, little-endian
//   Bytes, ByteView                 varint length, then the bytes
//   array                           its elements
//   vector, InlinedVector           varint count, then the elements
//   optional                        0, or 1 and the value
//   variant                         varint index, then the alternative
//   struct                          its fields in order
//
// An enum names its highest value `kLast`. A decoded ByteView points into the input.
#pragma once

#include <boost/pfr/core.hpp>

#include <array>
#include <chrono>
#include <concepts>
#include <limits>
#include <optional>
#include <utility>
#include <variant>

#include "base/bytes.h"
#include "base/strong.h"
#include "wire/cursor.h"
#include "wire/pen.h"

namespace tidelock::wire {
namespace detail {

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Args>
inline constexpr bool kIs<Template<Args...>, Template> = true;

template <class T>
concept Text = std::same_as<T, Bytes> || std::same_as<T, ByteView>;
template <class T>
concept List = !Text<T> && requires(T list) { list.emplace_back(); };
template <class T>
concept Array = std::same_as<T, std::array<typename T::value_type, std::tuple_size<T>::value>>;

inline std::uint64_t bounded(Cursor& in, std::uint64_t highest) {
  const std::uint64_t value = in.varint();
  if (value <= highest) return value;
  in.fail();
  return 0;
}

}  // namespace detail

template <class Out>
concept Writer = requires(Out out) { out.varint(0); };  // A Pen or a Nib.

template <class T, Writer Out>
void put(Out& out, const T& value) {
  if constexpr (std::unsigned_integral<T> || std::is_enum_v<T>) {
    out.varint(static_cast<std::uint64_t>(value));
  } else if constexpr (detail::kIs<T, Opaque>) {
    out.fixed(value.value);
  } else if constexpr (detail::kIs<T, Opaque128>) {
    out.fixed(value.low);
    out.fixed(value.high);
  } else if constexpr (detail::kIs<T, std::chrono::duration>) {
    out.varint(static_cast<std::uint64_t>(value.count()));
  } else if constexpr (detail::kIs<T, std::chrono::time_point>) {
    put(out, value.time_since_epoch());
  } else if constexpr (detail::Text<T>) {
    out.varint(value.size());
    out.bytes(value);
  } else if constexpr (detail::List<T> || detail::Array<T>) {
    if constexpr (detail::List<T>) out.varint(value.size());
    for (const auto& element : value) put(out, element);
  } else if constexpr (detail::kIs<T, std::optional>) {
    put(out, value.has_value());
    if (value) put(out, *value);
  } else if constexpr (detail::kIs<T, std::variant>) {
    out.varint(value.index());
    std::visit([&](const auto& alternative) { put(out, alternative); }, value);
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field) { put(out, field); });
  }
}

// Appends `value` to `out`.
template <class T>
void put(Bytes& out, const T& value) {
  Pen pen(out);
  put(pen, value);
}

// Reads into a default-constructed `value`. A failure is left in `in`.
template <class T>
void get(Cursor& in, T& value) {
  if constexpr (std::unsigned_integral<T>) {
    value = static_cast<T>(detail::bounded(in, std::numeric_limits<T>::max()));
  } else if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(detail::bounded(in, static_cast<std::uint64_t>(T::kLast)));
  } else if constexpr (detail::kIs<T, Opaque>) {
    value.value = in.fixed();
  } else if constexpr (detail::kIs<T, Opaque128>) {
    value = {.low = in.fixed(), .high = in.fixed()};
  } else if constexpr (detail::kIs<T, std::chrono::duration>) {
    value = T(static_cast<typename T::rep>(detail::bounded(in, T::max().count())));
  } else if constexpr (detail::kIs<T, std::chrono::time_point>) {
    typename T::duration since_epoch{};
    get(in, since_epoch);
    value = T(since_epoch);
  } else if constexpr (detail::Text<T>) {
    value = in.take(in.varint());
  } else if constexpr (detail::List<T>) {
    // Every element takes at least a byte, so a forged count cannot exhaust memory.
    auto count = detail::bounded(in, in.rest().size());
    for (; count > 0 && in.ok(); --count) get(in, value.emplace_back());
  } else if constexpr (detail::Array<T>) {
    for (auto& element : value) get(in, element);
  } else if constexpr (detail::kIs<T, std::optional>) {
    if (detail::bounded(in, 1) == 1) get(in, value.emplace());
  } else if constexpr (detail::kIs<T, std::variant>) {
    const std::uint64_t index = detail::bounded(in, std::variant_size_v<T> - 1);
    [&]<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
      ((index == kIndex ? get(in, value.template emplace<kIndex>()) : void()), ...);
    }(std::make_index_sequence<std::variant_size_v<T>>{});
  } else {
    boost::pfr::for_each_field(value, [&](auto& field) { get(in, field); });
  }
}

template <class T>
[[nodiscard]] Bytes encode(const T& value) {
  Bytes out;
  put(out, value);
  return out;
}

// False unless `bytes` is exactly one well-formed T. `value` must be default-constructed.
template <class T>
[[nodiscard]] bool decode_into(ByteView bytes, T& value) {
  Cursor in(bytes);
  get(in, value);
  return in.ok() && in.rest().empty();
}

template <class T>
[[nodiscard]] std::optional<T> decode(ByteView bytes) {
  std::optional<T> value(std::in_place);
  if (!decode_into(bytes, *value)) value.reset();
  return value;
}

// Calls `use` with each T in a concatenation. Stops and returns false at a malformed one.
template <class T>
bool decode_each(ByteView bytes, std::invocable<T&> auto use) {
  for (Cursor in(bytes); !in.rest().empty();) {
    T value{};
    get(in, value);
    if (!in.ok()) return false;
    use(value);
  }
  return true;
}

}  // namespace tidelock::wire
