// The test vectors in docs/internals/protocol.md, which the Go and Python clients check too.
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <bit>
#include <fstream>
#include <map>

#include "client/holding.h"
#include "seal/client_channel.h"
#include "seal/gate.h"
#include "seal/handshake.h"
#include "seal/key_file.h"
#include "tidelock/types.h"
#include "wire/codec.h"

namespace tidelock::leases {
namespace {

using seal::bytes_of;
template <class T>
using Named = std::map<std::string, T>;

// Those whose names start with `group` and a dot, by the rest of their names.
Named<std::string> vectors(const std::string& group) {
  Named<std::string> found;
  std::ifstream page(PROTOCOL);
  for (std::string line; std::getline(page, line);) {
    const std::vector<std::string> words = absl::StrSplit(line, ' ', absl::SkipEmpty());
    if (words.size() < 3 || words[1] != "=" || !words[0].starts_with(group + ".")) continue;
    found[words[0].substr(group.size() + 1)] = words[2];
  }
  EXPECT_FALSE(found.empty()) << group;
  return found;
}

std::string hex(ByteView bytes) { return absl::BytesToHexString(std::string(bytes)); }

template <class T>
void expect_encodings(const std::string& group, const Named<T>& messages) {
  Named<std::string> listed = vectors(group);
  EXPECT_EQ(listed.size(), messages.size());
  for (const auto& [name, message] : messages) {
    const Bytes bytes = wire::encode(message);
    EXPECT_EQ(listed[name], hex(bytes)) << group << "." << name << " = " << hex(bytes);
    EXPECT_EQ(wire::encode(wire::decode<T>(bytes).value()), bytes);
  }
}

constexpr Secret kS{0x1122334455667788};
constexpr Secret kT{0x99aabbccddeeff00};
constexpr Handle kH{{300}, kS};

TEST(Protocol, Requests) {
  const auto write = [](Operation operation) { return Write{{7}, {3}, {2}, std::move(operation)}; };
  const Terms terms{10s, 1000, "v"};
  expect_encodings<Request>("request",
                            {{"renew", write(Renew{kH, 10s})},
                             {"acquire", write(Acquire{"a", kS, terms, 1min})},
                             {"acquire_all", write(AcquireAll{{{"a", kS}, {"b", kT}}, terms})},
                             {"confirm", write(Confirm{kH})},
                             {"release", write(Release{kH})},
                             {"transfer", write(Transfer{kH, kT})},
                             {"redeem", write(Redeem{kH, kT, 10s, "v"})},
                             {"revoke", write(Revoke{"a", Token{300}})},
                             {"resolve", write(Resolve{})},
                             {"register", Register{{kS.value}}},
                             {"register_holder", RegisterHolder{{kT.value}, kH}},
                             {"goodbye", Goodbye{{7}}},
                             {"get", Get{"a", {300}}},
                             {"list", List{"a", "b"}},
                             {"validate", Validate{"a", {300}}},
                             {"watch", Watch{"a", Revision{5}}},
                             {"watch_newest", Watch{"a"}}});
}

TEST(Protocol, Results) {
  const Lease lease{"a", 1, 2, {{{300}, 10s, 1000, false, true, "v"}}};
  const Change change{{5}, Change::Kind::kTransferred, "a", {301}, {300}, "v"};
  expect_encodings<Result>("result", {{"renewed", Renewed{10s}},
                                      {"granted", Granted{{300}, 10s}},
                                      {"granted_all", GrantedAll{{{300}, {301}}, 10s}},
                                      {"queued", Queued{{300}, 7}},
                                      {"busy", Busy{lease}},
                                      {"released", Released{}},
                                      {"transferred", Transferred{{300}}},
                                      {"revoked", Revoked{2, 10s}},
                                      {"not_executed", NotExecuted{}},
                                      {"registered", Registered{{7}, 5min}},
                                      {"farewell", Farewell{}},
                                      {"lease", lease},
                                      {"page", Page{{lease}, "b"}},
                                      {"validity", Validity{true, 10s}},
                                      {"failed", Failed{Failed::Reason::kUnknownClient, "no"}},
                                      {"changes", Changes{{change}, {6}, true}},
                                      {"history_gone", HistoryGone{{5}, {6}}}});
  expect_encodings<Notice>("notice", {{"your_turn", Offer{{300}}}, {"renew_now", RenewNow{{300}}}});
}

TEST(Protocol, SchedulingRequests) {
  const auto write = [](Operation operation) { return Write{{7}, {3}, {2}, std::move(operation)}; };
  const auto gang = [](auto step) { return GangStep{kH, {kT.value}, std::move(step)}; };
  const Condition leads{"b", {300}};
  expect_encodings<Request>(
      "scheduling", {{"hand_off", write(HandOff{kH})},
                     {"adopt", write(Adopt{kH, kT})},
                     {"set_value", write(SetValue{kH, "v"})},
                     {"cordon", write(Cordon{"a", "v"})},
                     {"uncordon", write(Uncordon{"a"})},
                     {"preempt", write(Preempt{{"a", kS, {10s, 1000, "v"}, 1min}, Token{300}})},
                     {"conditional", write(Conditional{leads, SetValue{kH, "v"}})},
                     {"gang_begin", write(gang(GangStep::Begin{2, 10s}))},
                     {"gang_add", write(gang(GangStep::Add{1, {0, 1, 'a', 1, 1, 'b'}}))},
                     {"gang_confirm", write(Conditional{leads, gang(GangStep::Confirm{})})},
                     {"gang_cancel", write(gang(GangStep::Cancel{}))},
                     {"inspect", Inspect{{"a", {300}}, true}},
                     {"read_gang", ReadGang{"a", 1, 64}}});
}

TEST(Protocol, SchedulingResults) {
  static_assert(Failed::Reason::kLast == Failed::Reason::kConditionFailed,
                "older clients cannot decode a new reason, so only a new request may get one");
  const Actor actor{"b", {10, 0, 0, 1}, WallTime(5ms), true};
  expect_encodings<Result>(
      "scheduled",
      {{"handed_off", HandedOff{}},
       {"adopted", Adopted{{300}, 10s, "a", 1000}},
       {"adoption_pending", AdoptionPending{{300}, 10s, 200ms}},
       {"value_set", ValueSet{}},
       {"cordon_state", CordonState{true, 2}},
       {"inspected", Inspected{{"a", 0, 1}, {}, {{{300}, actor}}}},
       {"gang_state", GangState{GangStage::kHeld, 200ms, "a"}},
       {"gang_page", GangPage{{300}, 7, GangStage::kHeld, 2, 1, {0, 1, 'a'}, {Token{301}}}},
       {"condition_failed", Failed{Failed::Reason::kConditionFailed, "no"}}});
}

TEST(Protocol, KeepAlives) {
  expect_encodings<Request>("keep_alive",
                            {{"leases", KeepAlive{{7}, {3}, {2}, 4, {{9, kH}}, "\x01\x02"}},
                             {"places", KeepAlive{{7}, {3}, {2}, 1, {{200, kH}}, "", "\x80"}}});
  expect_encodings<Result>("kept_alive", {{"answer", KeptAlive{"\x01\x02", "\x01", 601, 200ms}}});
}

TEST(Protocol, MalformedResultsAreRefused) {
  for (const auto& [name, text] : vectors("malformed")) {
    EXPECT_FALSE(wire::decode<Result>(absl::HexStringToBytes(text))) << name;
  }
}

TEST(Protocol, Messages) {
  using namespace nopaxos;
  expect_encodings<ToFrontend>("to_frontend",
                               {{"call", Call{{9}, "\x03\x01\x61", Priority::kUrgent}},
                                {"preamble", Preamble{1s, 10ms, {300}}}});
  const Endpoint v4{{10, 0, 0, 1}, 7405};
  const Endpoint v6{Bytes(15, 0) + '\1', 7405};
  expect_encodings<ToClient>("to_client",
                             {{"answer", Answer{{9}, "\x05"}},
                              {"deferral", Deferral{{9}, Deferral::Reason::kOverRate, 50ms}},
                              {"advice", Advice{1s, 10ms}},
                              {"route", Route{{300}, v4, {v4, v6}}},
                              {"crowded", Crowded{}},
                              {"credit", Credit{50ms, 300}},
                              {"members", Members{{0, 2, 6}}},
                              {"fallbacks", Fallbacks{{v4}, {v6}, {{"a", {v4}}}}}});
}

TEST(Protocol, OnlyTheLeaderAndAMajorityProveASlotCommitted) {
  for (const std::string group : {"proof", "no_proof"}) {
    for (const auto& [name, text] : vectors(group)) {
      const auto message = wire::decode<nopaxos::ToClient>(absl::HexStringToBytes(text)).value();
      EXPECT_EQ(std::get<nopaxos::Certified>(message).certificate.proves_committed({.replicas = 3}),
                group == "proof")
          << name;
    }
  }
}

TEST(Protocol, VotesAreCountedAmongTheMembersThatComeWithThem) {
  const auto message = [](const std::string& text) {
    return wire::decode<nopaxos::ToClient>(absl::HexStringToBytes(text)).value();
  };
  const auto certified = std::get<nopaxos::Certified>(message(vectors("proof")["majority"]));
  for (const std::string group : {"quorum", "no_quorum"}) {
    for (const auto& [name, text] : vectors(group)) {
      EXPECT_EQ(certified.certificate.proves_committed(std::get<nopaxos::Members>(message(text))),
                group == "quorum")
          << name;
    }
  }
}

TEST(Protocol, ValiditiesAndHandles) {
  for (const auto& [ttl, nanoseconds] : vectors("belief")) {
    EXPECT_EQ(client::validity_end({}, std::stoi(ttl) * 1ms) - Instant{},
              std::stoll(nanoseconds) * 1ns);
  }
  EXPECT_EQ(vectors("handle")["text"], (tidelock::Handle{300, 0xff}.text()));
}

TEST(Protocol, RenewalTimes) {
  for (const auto& [millis, micros] : vectors("renewal")) {
    const Duration ttl = std::stoi(millis) * 1ms;
    EXPECT_EQ(client::renewal_time(123'000'000, client::validity_end({}, ttl), ttl) - Instant{},
              std::stoll(micros) * 1us);
  }
}

TEST(Protocol, ARealGateTakesPartInTheHandshake) {
  using namespace seal;
  const auto filled = [](char byte) { return *peek<Key>(Bytes(sizeof(Key), byte)); };
  Named<std::string> listed = vectors("seal");
  const auto expect = [&](const std::string& name, const std::string& text) {
    EXPECT_EQ(listed[name], text) << "seal." << name << " = " << text;
  };
  const Keyring keyring{.keys = {{.epoch = 2, .secret = filled(2)}}, .current = 2};
  constexpr std::uint64_t kCredential = (std::uint64_t{1} << 63) + 3;
  const PrincipalKey key = keyring.issue({kCredential});
  expect("key_file", to_text(key).substr(0, to_text(key).find('\n')));

  const KeyPair pair(filled(1));
  const Key welcome = welcome_key(key.secret, *pair.agree(key.sequencers), pair.public_key());
  expect("welcome_key", hex(bytes_of(welcome)));
  Hello hello{{.kind = Kind::kHello, .id = 1000}, 2, kCredential};
  hello.client = std::bit_cast<decltype(hello.client)>(pair.public_key());
  hello.proof = hello_proof(key.secret, hello);
  expect("hello", hex(bytes_of(hello)));

  Gate gate(keyring);
  Bytes plain, granted;
  // The vectors have the id and the counter of version 5, which a gate refuses.
  const auto reply_to = [&](Hello sent) {
    sent.prefix.id |= kClientVersionTag;
    sent.proof = hello_proof(key.secret, sent);
    return std::get<HelloReply>(gate.open(bytes_of(sent), "here", {}, plain)).datagram;
  };
  const auto hello_with = [&](const Cookie& cookie) {
    Hello again = hello;
    again.cookie = cookie;
    again.proof = hello_proof(key.secret, again);
    return again;
  };
  const ByteView answer = reply_to(hello_with(peek<Challenge>(reply_to(hello))->cookie));
  ASSERT_TRUE(decrypt(welcome, peek<ToClientHeader>(answer)->nonce, sizeof(ToClientHeader), answer,
                      granted));
  expect("grant", hex(granted));
  const Grant grant = *peek<Grant>(granted);

  const auto sealed = [](const Key& with, seal::Nonce nonce, const auto& header, ByteView text) {
    Bytes datagram;
    encrypt(with, nonce, bytes_of(header), text, datagram);
    return datagram;
  };
  const Prefix ours{.kind = Kind::kFromClient, .id = grant.connection.low};
  const FromClientHeader first{ours, 2, kCredential, 1, grant.connection.high};
  const Bytes call = sealed(grant.key, {.counter = 1}, first, "ping");
  expect("from_client", hex(call));
  const FromClientHeader tagged{ours, 2, kCredential, kClientVersionTag + 1, grant.connection.high};
  const Bytes current_call = sealed(grant.key, {.counter = tagged.counter}, tagged, "ping");
  EXPECT_EQ(std::get<FromClient>(gate.open(current_call, "here", {}, plain)).messages, "ping");

  // A gate draws its cookies and nonces, so these have chosen ones.
  Challenge challenge{{.kind = Kind::kChallenge, .id = 1000}, *peek<Cookie>(bytes_of(filled(7)))};
  challenge.proof = challenge_proof(key.secret, challenge);
  expect("challenge", hex(bytes_of(challenge)));
  expect("hello_with_cookie", hex(bytes_of(hello_with(challenge.cookie))));
  ToClientHeader header{{.kind = Kind::kWelcome, .id = 1000}, {kSequencerLanes, 1}};
  expect("welcome", hex(sealed(welcome, header.nonce, header, granted)));
  header = {{.kind = Kind::kToClient, .id = ours.id}, {kSequencerLanes, 2}};
  expect("to_client", hex(sealed(grant.key, header.nonce, header, "pong")));

  expect("too_old",
         hex(std::get<Dropped>(gate.open(bytes_of(hello), "here", {}, plain)).rejection));
  EXPECT_EQ(std::get<Dropped>(gate.open(call, "here", {}, plain)).why, Drop::kOtherVersion);
  Bytes current;
  ClientChannel(key).hello(current);
  EXPECT_TRUE(std::holds_alternative<HelloReply>(gate.open(current, "here", {}, plain)));

  Gate stranger(Keyring::generate());
  hello.prefix.id |= kClientVersionTag;
  Rejection rejection = *peek<Rejection>(
      std::get<Dropped>(stranger.open(bytes_of(hello), "here", {}, plain)).rejection);
  rejection.prefix.id ^= kClientVersionTag;
  expect("rejection", hex(bytes_of(rejection)));
}

}  // namespace
}  // namespace tidelock::leases
