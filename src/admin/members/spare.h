// A spare's process: it waits for a replica to die, and then does what an operator would.
#pragma once

#include <cstddef>

#include "admin/cluster_status.h"
#include "server/setup.h"

namespace tidelock::server {

// Once the spare is a member, it calls `serve`, which runs a replica. Returns when that does, or on
// SIGTERM. Throws Error if this machine could not run the replica. It fills in the member.
void run_spare(Invocation invocation, std::size_t index, void (*serve)(const Setup&));

// The members as of when a spare of this machine last started its replica. Empty if it has not.
[[nodiscard]] nopaxos::MemberList remembered_members(const config::Replica& spare);

// The file `joined`. A damaged one gives an empty list, so the spare asks the cluster.
[[nodiscard]] Bytes encode_joined(const nopaxos::MemberList& members);
[[nodiscard]] nopaxos::MemberList decode_joined(ByteView bytes);

}  // namespace tidelock::server
