#include "seal/crypto.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <thread>

#include "seal/packet.h"

#include "seal/keys.h"

namespace tidelock::seal {
namespace {

template <class T>
T from_hex(const char* hex) {
  return *peek<T>(absl::HexStringToBytes(hex));
}
std::string hex(ByteView bytes) { return absl::BytesToHexString(std::string(bytes)); }

// Test case 14 of the GCM specification.
TEST(Crypto, EncryptsAsAes256Gcm) {
  Bytes sealed;
  encrypt(Key{}, Nonce{}, "", Bytes(16, '\0'), sealed);
  EXPECT_EQ(hex(sealed), "cea7403d4d606b6e074ec5d3baf39d18d0d1c8a799996bf0265b98b5d48ab919");
}

Bytes sealed_by_openssl(const Key& key, Nonce nonce, const Bytes& header, const Bytes& plain) {
  const auto in = [](const void* data) { return static_cast<const unsigned char*>(data); };
  Bytes sealed = header + plain + Bytes(kTagSize, '\0');
  auto* out = reinterpret_cast<unsigned char*>(sealed.data()) + header.size();
  EVP_CIPHER_CTX* gcm = EVP_CIPHER_CTX_new();
  int written = 0;
  EVP_EncryptInit(gcm, EVP_aes_256_gcm(), in(&key), in(&nonce));
  EVP_EncryptUpdate(gcm, nullptr, &written, in(header.data()), static_cast<int>(header.size()));
  EVP_EncryptUpdate(gcm, out, &written, in(plain.data()), static_cast<int>(plain.size()));
  EVP_EncryptFinal(gcm, out + plain.size(), &written);
  EVP_CIPHER_CTX_ctrl(gcm, EVP_CTRL_AEAD_GET_TAG, kTagSize, out + plain.size());
  EVP_CIPHER_CTX_free(gcm);
  return sealed;
}

// Three sizes in a row share a key, and the first key is all zeros.
void expect_openssls_bytes_at_every_size() {
  Key key{};
  Bytes plain, opened;
  for (std::size_t size = 0; size <= wire::kMaxDatagram; ++size) {
    if (size % 3 == 2) key = random_key();
    const Nonce nonce{static_cast<std::uint32_t>(random_word()), random_word()};
    const Bytes header(size % 47, static_cast<char>(size));
    Bytes sealed;
    encrypt(key, nonce, header, plain, sealed);
    ASSERT_EQ(hex(sealed), hex(sealed_by_openssl(key, nonce, header, plain))) << size;
    ASSERT_TRUE(decrypt(key, nonce, header.size(), sealed, opened)) << size;
    ASSERT_EQ(opened, plain);
    sealed[random_word() % sealed.size()] ^= 1;
    ASSERT_FALSE(decrypt(key, nonce, header.size(), sealed, opened)) << size;
    plain += static_cast<char>(random_word());
  }
}

TEST(Crypto, TheFastCipherGivesTheSameBytes) {
  expect_openssls_bytes_at_every_size();
  if (!load_fast_cipher()) GTEST_SKIP() << "this host has no intel-ipsec-mb";
  expect_openssls_bytes_at_every_size();
}

TEST(Crypto, BusyThreadsChangeTheirCipherUnnoticed) {
  std::array<std::jthread, 2> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([] {
      for (int round = 0; round < 3; ++round) expect_openssls_bytes_at_every_size();
    });
  }
}

TEST(Crypto, FipsModeKeepsOpenSsl) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // A new process, which has loaded nothing.
  const auto load_in_fips_mode = [] {
    EVP_default_properties_enable_fips(nullptr, 1);
    std::_Exit(load_fast_cipher() ? 1 : 0);
  };
  EXPECT_EXIT(load_in_fips_mode(), testing::ExitedWithCode(0), "");
}

// RFC 7748, section 6.1.
TEST(Crypto, AgreesAsX25519) {
  const KeyPair alice(
      from_hex<Key>("77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a"));
  const auto bob =
      from_hex<PublicKey>("de9edb7d7b7dc1b4d35b61c2ece435373f8343c85b78674dadfc7e146f882b4f");
  EXPECT_EQ(hex(bytes_of(*alice.agree(bob))),
            "4a5d9d5ba4ce2de1728e3bf480350f25e07e21c947d19e3376f09b3c1e161742");
  EXPECT_FALSE(alice.agree(PublicKey{}));
}

// The expected value is from Python's hmac module.
TEST(Crypto, DerivesAsHmacSha256) {
  EXPECT_EQ(hex(bytes_of(derive(Key{}, "purpose", {"con", "text"}))),
            "b4f90804d90693a3bb279bedf3c18cecd1ae6fe5cd31020b24c8c6d8ae91fc6a");
}

// WALs and snapshots depend on it. This is AES-256 of a zero block under a zero key.
TEST(Crypto, AWordsHashIsHalfOfAnAesBlock) {
  EXPECT_EQ(hex(bytes_of(WordHash(Key{})(0))), "dc95c078a2408989");
  EXPECT_NE(WordHash(Key{})(1), WordHash(Key{})(0));
  EXPECT_NE(RoleKeys(Keyring::generate()).secret_hash()(0),
            RoleKeys(Keyring::generate()).secret_hash()(0));
}

TEST(Crypto, AFailedOpeningDoesNotSpoilTheNext) {
  const Key key = random_key();
  Bytes sealed, plain;
  encrypt(key, {.counter = 1}, "head", "body", sealed);
  EXPECT_FALSE(decrypt(key, {.counter = 2}, 4, sealed, plain));
  EXPECT_FALSE(decrypt(random_key(), {.counter = 1}, 4, sealed, plain));
  ASSERT_TRUE(decrypt(key, {.counter = 1}, 4, sealed, plain));
  EXPECT_EQ(plain, "body");
}

}  // namespace
}  // namespace tidelock::seal
