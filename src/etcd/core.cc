#include "etcd/core.h"

#include <xxhash.h>

#include <set>

namespace tidelock::etcd {
namespace {

constexpr Duration kPauseBetweenTries = 100ms;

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
                         .on_standing = [this] { end_hopeless_calls(); }}) {
  cluster.post([this] { follower.start(); });
}

void Core::when_fresh(const CallPointer& call, std::function<void()> job) {
  follower.barrier([call, job = std::move(job)](const Status* failure) {
    if (failure != nullptr) call->finish(*failure);
    if (!call->is_over()) job();
  });
}

void Core::once_current(std::function<void()> job) {
  follower.barrier([this, job = std::move(job)](const Status* failure) {
    failure == nullptr ? job() : soon([this, job] { once_current(job); });
  });
}

void Core::soon(std::function<void()> job) {
  if (cluster.reader().is_closing()) return;
  cluster.reader().run_at(Cluster::now() + kPauseBetweenTries,
                          [job = std::move(job)](Instant) { job(); });
}

bool Core::admits(Call& call, Standing::Need need) const {
  if (const Status* refusal = follower.standing().refusal(need)) call.finish(*refusal);
  return !call.is_over();
}

// A keep-alive must move at once. A watch or a wait loses nothing by sitting out a short outage.
void Core::end_hopeless_calls() {
  const Standing& standing = follower.standing();
  if (standing.state() == Standing::State::kCurrent) return;
  for (const CallPointer& call : std::vector(open_calls.begin(), open_calls.end())) {
    if (call->is_over()) continue;
    const Standing::Need need = call->session()->need();
    if (need == Standing::Need::kCluster || standing.has_given_up())
      std::ignore = admits(*call, need);
  }
}

void Core::stop() {
  is_stopping = true;
  for (const CallPointer& call : std::exchange(open_calls, {})) call->finish(error::kStopped);
}

}  // namespace tidelock::etcd
