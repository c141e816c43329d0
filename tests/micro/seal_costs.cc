// Measures what a server spends on secrets and on hellos, in CPU time. It asserts nothing about
// speed. usage: ninja -C build seal_costs && build/seal_costs
#include <fmt/core.h>

#include <ctime>
#include <thread>
#include <vector>

#include "leases/admission/secrets.h"
#include "leases/operations/operations.h"
#include "seal/client_channel.h"
#include "seal/gate.h"
#include "wire/codec.h"

namespace tidelock::seal {
namespace {

void measure(std::string_view what, std::size_t times, auto work) {
  const std::clock_t start = std::clock();
  for (std::size_t i = 0; i < times; ++i) work(i);
  const double seconds = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  fmt::print("{:36} {:8.0f} ns\n", what, 1e9 * seconds / times);
}

void measure_secrets(const Keyring& keyring) {
  constexpr std::size_t kTimes = 2'000'000;
  const auto write = [](leases::Operation operation) {
    return wire::encode<leases::Request>(
        leases::Write{{30'000}, {900}, {899}, std::move(operation)});
  };
  const Bytes renew = write(leases::Renew{{{5'000'000}, {1}}});
  const Bytes acquire = write(leases::Acquire{"machine/123456", {1}, {10s, 1, Bytes(32, 'v')}});
  const WordHash aes = RoleKeys(keyring).secret_hash();
  const auto hmac = [&](std::uint64_t secret) {
    return derive(keyring.naming, "secret", {bytes_of(secret)})[0].value;
  };
  Bytes buffer;
  const auto hashing = [&](ByteView request, leases::SecretHash hash) {
    return [=, &buffer](std::size_t) { (void)leases::hash_secrets(request, hash, buffer); };
  };
  measure("a renewal's secret", kTimes, hashing(renew, aes));
  measure("an acquire's secret", kTimes, hashing(acquire, aes));
  measure("a renewal's secret, with HMAC instead", kTimes, hashing(renew, hmac));
}

// A thread loads the fast cipher after 10,000 datagrams, so each measurement has a new thread.
void measure_cipher(std::string_view name) {
  constexpr std::size_t kTimes = 9'000;
  std::vector<Key> keys(kTimes);
  for (Key& key : keys) key = random_key();
  for (const auto& [size, many] : {std::pair{100, true}, {100, false}, {1388, false}}) {
    std::jthread([&, plain = Bytes(size, 'p'), step = many ? 1 : 0] {
      Bytes sealed;
      const auto seal = [&](std::size_t i) {
        sealed.clear();
        encrypt(keys[i * step], {}, bytes_of(ToClientHeader{}), plain, sealed);
      };
      seal(0);
      measure(fmt::format("{}: {} bytes, {}", name, plain.size(), step ? "new key" : "same key"),
              kTimes, seal);
    }).join();
  }
}

void measure_hellos(const Keyring& keyring) {
  constexpr std::size_t kTimes = 2'000;  // One burst.
  Gate gate(keyring);
  ClientChannel client(keyring.issue(kFirstCredential));
  std::vector<Bytes> first(kTimes), second(kTimes);
  Bytes plain;
  const auto open = [&](ByteView hello) { return gate.open(hello, "source", {}, plain); };
  for (std::size_t i = 0; i < kTimes; ++i) {
    client.hello(first[i]);
    (void)client.answer_challenge(std::get<HelloReply>(open(first[i])).datagram, second[i]);
  }
  measure("a challenge", 100 * kTimes, [&](std::size_t i) { open(first[i % kTimes]); });
  measure("a welcome", kTimes, [&](std::size_t i) { (void)std::get<HelloReply>(open(second[i])); });
  measure("a spent cookie", 100 * kTimes, [&](std::size_t i) { open(second[i % kTimes]); });
}

}  // namespace
}  // namespace tidelock::seal

int main() {
  const auto keyring = tidelock::seal::Keyring::generate();
  tidelock::seal::measure_cipher("OpenSSL");
  if (tidelock::seal::load_fast_cipher()) tidelock::seal::measure_cipher("ipsec-mb");
  tidelock::seal::measure_secrets(keyring);
  tidelock::seal::measure_hellos(keyring);
}
