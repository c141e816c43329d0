#include "leases/admission/secrets.h"

#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

Bytes hashed(ByteView request) {
  Bytes buffer;
  return Bytes(hash_secrets(
      request, [](std::uint64_t secret) { return ~secret; }, buffer));
}

std::vector<Operation> operations_with(Secret one, Secret other) {
  const Handle handle{{300}, one};
  const Terms terms{1s, 2, "value"};
  return {Renew{handle, 1s},
          Acquire{"a", one, terms, 1s},
          AcquireAll{{{"a", one}, {"b", other}}, terms},
          Confirm{handle},
          Release{handle},
          Transfer{handle, other},
          Redeem{handle, other, 1s, "value"},
          Revoke{"a", Token{300}},
          Resolve{}};
}

TEST(Secrets, EverySecretInAWriteIsHashedAndNothingElseChanges) {
  const auto write = [](const Operation& operation) {
    return wire::encode<Request>(Write{{7}, {3}, {2}, operation});
  };
  const std::vector sent = operations_with({1}, {2});
  const std::vector logged = operations_with({~1ULL}, {~2ULL});
  for (std::size_t i = 0; i < sent.size(); ++i) {
    EXPECT_EQ(hashed(write(sent[i])), write(logged[i])) << "operation " << sent[i].index();
  }
}

TEST(Secrets, ARequestWithoutSecretsIsUnchanged) {
  for (const Request& request : {Request(Register{{5}}), Request(Watch{"a", Revision{5}})}) {
    EXPECT_EQ(hashed(wire::encode(request)), wire::encode(request));
  }
}

TEST(Secrets, AMalformedRequestLosesItsBytesAndIsStillRefused) {
  const Bytes logged =
      hashed(wire::encode<Request>(Write{{7}, {3}, {2}, Release{{{3}, {1}}}}) + "x");
  EXPECT_THAT(logged, IsEmpty());
  EXPECT_EQ(reason(Service().send_bytes(logged)), Reason::kInvalid);
}

}  // namespace
}  // namespace tidelock::leases
