#include "unit/frontend/rig.h"

namespace tidelock::frontend {
namespace {

using Registering = Rig;

Bytes host_in(const Bytes& body) {
  return std::get<leases::RegisterFrom>(wire::decode<leases::Request>(body).value()).host;
}

TEST_F(Registering, TheHostIsTheDatagramsSourceWhateverTheClientSays) {
  Client client(1);
  client.host = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 10, 0, 0, 7};
  call(client, 1, wire::encode<leases::Request>(leases::Register{{1}}));
  call(client, 1, wire::encode<leases::Request>(leases::RegisterFrom{{2}, {}, "abcd"}));
  const std::vector sent = serve();
  ASSERT_EQ(sent.size(), 2);
  for (const Forwarded& each : sent) EXPECT_EQ(leases::host_text(host_in(each.body)), "10.0.0.7");
}

}  // namespace
}  // namespace tidelock::frontend
