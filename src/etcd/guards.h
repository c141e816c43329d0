#pragma once

#include "etcd/mirror.h"

namespace tidelock::etcd {

// A commit's size includes the keys of its guards, which its caller cannot know of. If they make it
// too large, neighbours are joined into ranges. The plan must be of the mirror's newest revision.
void make_guards_fit(leases::Commit& plan, const Mirror& mirror);

}  // namespace tidelock::etcd
