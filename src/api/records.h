// What the C interface and the command need of records, beyond include/tidelock/records.h.
#pragma once

#include "api/engine.h"
#include "client/record_calls.h"

namespace tidelock::api {

// A call stops waiting once `*unwanted` is true, which is part of the engine's core.
[[nodiscard]] client::RecordPort record_port(Engine& engine, std::shared_ptr<bool> unwanted = {});

// One step of a watch that keeps no state. It stops waiting once `*unwanted` is true.
[[nodiscard]] Pending<RecordChanges> next_changes(Engine& engine, std::string space, KeyRange keys,
                                                  RecordWatchOptions options, Millis wait,
                                                  std::shared_ptr<bool> unwanted);

// The commit that a put or an erase of one key is.
[[nodiscard]] Commit commit_of(std::variant<Commit::Put, Commit::Erase> change,
                               WriteOptions options);
[[nodiscard]] leases::Commit to_wire(Commit commit);
[[nodiscard]] SpaceInfo to_public(const leases::SpaceInfo& space);
[[nodiscard]] Record to_public(leases::Record record);

}  // namespace tidelock::api
