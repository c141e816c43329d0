#pragma once

#include "leases/operations/actor.h"
#include "tidelock/types.h"

namespace tidelock::api {

// For the command, the gateway and the page alike. It leaves out what is unknown, or false.
void add_actor(auto& object, const Actor& by, bool in_gang = false) {
  if (!by.principal.empty()) object["principal"] = by.principal;
  if (!by.host.empty()) object["host"] = by.host;
  if (by.time != WallTime{}) object["time"] = leases::time_text(by.time);
  if (in_gang) object["in_gang"] = true;
}

}  // namespace tidelock::api
