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
      wire::encode(Signed{key.epoch, bearer, tag_of(bearer, key.secret)}));
}

std::optional<Bearer> verify(std::string_view text, const seal::Keyring& keyring, WallTime now) {
  Bytes encoded;
  if (!absl::WebSafeBase64Unescape(std::string(text), &encoded)) return std::nullopt;
  const auto shown = wire::decode<Signed>(encoded);
  const seal::ClusterKey* key = shown ? keyring.find(shown->epoch) : nullptr;
  if (key == nullptr || now >= shown->bearer.pass.expires) return std::nullopt;

  const seal::Key tag = tag_of(shown->bearer, key->principal_secret(shown->bearer.credential));
  if (!seal::equal_in_constant_time(seal::bytes_of(tag), seal::bytes_of(shown->tag))) {
    return std::nullopt;
  }
  return shown->bearer;
}

}  // namespace tidelock::monitor
