// The keys of proxies and monitors, and the datagrams that are sealed under them.
#include "golden/golden.h"
#include "golden/samples.h"
#include "seal/key_file.h"
#include "seal/peer_channel.h"

namespace tidelock::seal {
namespace {

TEST(Golden, RoleKeysAndTheirDatagrams) {
  const Keyring ring = golden::sample_keyring();
  ASSERT_TRUE(RoleKeys(ring).all_have_roles());
  for (const KeyRole role : {KeyRole::kProxy, KeyRole::kMonitor}) {
    const bool is_monitor = role == KeyRole::kMonitor;
    const std::string whose = is_monitor ? "monitor" : "proxy";
    const Bytes text = golden::recorded(whose + "-key.txt", [&] { return to_text(ring, role); });
    EXPECT_EQ(to_text(ring, role), text);
    const RoleKeys keys = parse_role_keys(text);
    EXPECT_TRUE(keys == RoleKeys(ring).reduced_to(role)) << whose;

    const nopaxos::Node to = nopaxos::sequencer_node(1);
    const auto from = is_monitor ? std::nullopt : std::optional(nopaxos::proxy_node(2));
    const Bytes datagram = golden::recorded("datagram-under-" + whose + "-key.bin", [&] {
      Bytes out;
      PeerChannel(keys, from).seal(to, "message", out, is_monitor ? "extension" : "");
      return out;
    });
    Bytes plain;
    const auto opened = PeerChannel(ring, to).open(datagram, Instant(1h), plain);
    ASSERT_TRUE(std::holds_alternative<FromPeer>(opened)) << whose;
    const auto& peer = std::get<FromPeer>(opened);
    EXPECT_EQ(peer.from, from);
    EXPECT_EQ(peer.from_monitor, is_monitor);
    EXPECT_EQ(peer.message, "message");
    EXPECT_EQ(peer.extension, is_monitor ? "extension" : "");
  }
}

TEST(Golden, AKeyThatOnlyReads) {
  const RoleKeys keys = golden::sample_keyring();
  golden::expect_as_recorded("reading-key.txt", to_text(keys.issue_for_reading({0x1234'0002})));
}

}  // namespace
}  // namespace tidelock::seal
