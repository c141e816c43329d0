#include "etcd/core.h"

#include <xxhash.h>

#include <set>

namespace tidelock::etcd {
namespace {

std::uint64_t id_of(ByteView name) { return XXH3_64bits(name.data(), name.size()); }

// Patroni distrusts a member whose cluster id changes, or whose term falls.
Core::Members members_at(const Bytes& space, const std::vector<std::string>& urls) {
  Core::Members members;
  members.header.set_cluster_id(id_of(space));
  members.header.set_member_id(id_of(urls.front()));
  members.header.set_raft_term(1);
  for (const std::string& url : std::set(urls.begin(), urls.end())) {
    pb::Member& member = *members.list.add_members();
    member.set_id(id_of(url));
    member.set_name(url.substr(url.find("//") + 2));
    member.add_clienturls(url);
  }
  return members;
}

}  // namespace

Core::Core(const api::Setup& setup, const Bytes& space, const std::vector<std::string>& urls)
    : members(members_at(space, urls)),
      cluster(setup, space),
      follower(cluster, {.on_step =
                             [this] {
                               watchers.show_news();
                               if (watchers.help_laggards()) follower.wake_after_others();
                             },
                         .on_outage = [this](auto failure) { finish_open_calls(*failure); }}) {
  cluster.post([this] { follower.wake(); });
}

void Core::when_fresh(const CallPointer& call, std::function<void()> job) {
  follower.barrier([call, job = std::move(job)](const Status* failure) {
    if (failure != nullptr) call->finish(*failure);
    if (!call->is_over()) job();
  });
}

void Core::finish_open_calls(const Status& status) {
  for (const CallPointer& call : std::exchange(open_calls, {})) call->finish(status);
}

}  // namespace tidelock::etcd
