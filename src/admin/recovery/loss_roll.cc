#include "admin/recovery/loss_roll.h"

#include <thread>

#include "base/error.h"
#include "config/members.h"
#include "net/clock.h"

namespace tidelock::server {
namespace {

constexpr Duration kDamagedDiskTimeout = 20s;  // It may have to read its files first.

void fill_vacancies(auto& entries, const auto& earlier) {
  for (std::size_t place = 0; place < entries.size(); ++place) {
    if (entries[place].address.empty()) entries[place] = earlier[place];
  }
}

std::vector<std::string> only_in(const config::Config& one, const config::Config& other) {
  std::vector<std::string> names;
  for (const Member member : members_of(one)) {
    if (member.role == Member::Role::kController) continue;
    if (exists(member, other) && id_of(member, other) == id_of(member, one)) continue;
    names.push_back(member.name());
  }
  return names;
}

}  // namespace

nopaxos::MemberList ask_members_of(Operator& admin, std::uint8_t replica, const Order& question) {
  for (const Instant end = net::now() + kDamagedDiskTimeout; net::now() < end;) {
    const std::optional answer = admin.ask(replica, question);
    const auto* report = answer ? std::get_if<MembersReport>(&*answer) : nullptr;
    if (report != nullptr) return report->news.members;
    std::this_thread::sleep_for(1ms);
  }
  throw Error("nothing was changed: replica {} has stopped answering; see `tidelock status`",
              replica);
}

bool may_be_damaged(const ReplicaReport& report) {
  return report.reads_tails && report.status.hard_state.trust == nopaxos::Trust::kLost;
}

std::optional<nopaxos::MemberList> members_beyond_damage(Operator& admin,
                                                         const std::vector<std::uint8_t>& replicas,
                                                         nopaxos::MembersVersion than) {
  std::optional<nopaxos::MemberList> newest;
  for (const std::uint8_t replica : replicas) {
    const nopaxos::MemberList its = ask_members_of(admin, replica, ReadMembersBeyondDamage{});
    if (its.version() > (newest ? newest->version() : than)) newest = its;
  }
  return newest;
}

void LossRoll::take(const nopaxos::MemberList& later) {
  later_ = later;
  latest_ = config::with_members(file_, later);
  const nopaxos::MemberList earlier = config::list_members(everyone_);
  nopaxos::MemberList both = later;
  fill_vacancies(both.replicas, earlier.replicas);
  fill_vacancies(both.sequencers, earlier.sequencers);
  everyone_ = config::with_members(everyone_, both);
}

bool LossRoll::agrees_with(const PeersReport& server) const {
  return server.replica_addresses == digest_addresses(file_) ||
         server.replica_addresses == digest_addresses(latest_) ||
         (server.members > file_.members_version && server.members < latest_.members_version);
}

std::vector<std::string> LossRoll::added() const { return only_in(latest_, file_); }

std::vector<std::string> LossRoll::removed() const { return only_in(file_, latest_); }

}  // namespace tidelock::server
