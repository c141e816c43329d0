#include "monitor/pass.h"

#include <absl/strings/escaping.h>

#include "wire/codec.h"

namespace tidelock::monitor {
namespace {

struct Signed {
  seal::Epoch epoch = 0;
  Bearer bearer;
  seal::Key tag{};
};

seal::Key tag_of(const Bearer& bearer, const seal::Key& principal_secret) {
  return seal::derive(principal_secret, "pass", {wire::encode(bearer)});
}

}  // namespace

WallTime wall_time() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}

std::string sign(const Pass& pass, const seal::PrincipalKey& key) {
  const Bearer bearer{key.credential, pass};
  return absl::WebSafeBase64Escape(
      wire::encode(Signed{key.epoch, bearer, tag_of(bearer, seal::reading_half(key.secret))}));
}

std::optional<Bearer> verify(std::string_view text, const seal::RoleKeys& keyring, WallTime now) {
  Bytes encoded;
  if (!absl::WebSafeBase64Unescape(std::string(text), &encoded)) return std::nullopt;
  const auto shown = wire::decode<Signed>(encoded);
  const seal::KeyShare* key = shown ? keyring.find(shown->epoch) : nullptr;
  if (key == nullptr || now >= shown->bearer.pass.expires) return std::nullopt;

  const auto is_signed_with = [&](const seal::Key& secret) {
    return seal::equal_in_constant_time(seal::bytes_of(tag_of(shown->bearer, secret)),
                                        seal::bytes_of(shown->tag));
  };
  // The two differ only for a secret without halves that has their mark by chance.
  const seal::Key secret = key->reading_secret(shown->bearer.credential);
  if (!is_signed_with(secret) && !is_signed_with(seal::reading_half(secret))) return std::nullopt;
  return shown->bearer;
}

}  // namespace tidelock::monitor
