// A controller's process. It keeps its machine's sequencers running, and does what its Watchdog
// says. It has no state worth keeping: a new controller adopts the sequencers that it finds.
#include <csignal>
#include <map>

#include "base/error.h"
#include "net/clock.h"
#include "net/poller.h"
#include "nopaxos/health/watchdog.h"
#include "server/config_fingerprint_in_use.h"
#include "server/operator_port.h"
#include "server/process/log.h"
#include "server/process/nameplate.h"
#include "server/setup.h"

namespace tidelock::server {
namespace {

constexpr Duration kLeastBetweenStarts = 500ms;  // One that cannot start must not make us spin.
constexpr Duration kLeastBetweenReadings = 100ms;

class ControllerServer final : nopaxos::Watchdog::Actions {
 public:
  explicit ControllerServer(const Setup& setup)
      : setup_(setup),
        port_(setup.config, setup.keys, setup.address, setup.peer_intake()),
        watchdog_(setup.config.protocol.group, nopaxos::kMaxSequencers,
                  setup.config.controllers.at(setup.self().index).sequencers, *this) {
    poller_.watch(port_.socket().fd(), kPort);
    for (const auto index : setup.config.controllers[setup.self().index].sequencers) wards_[index];
    log::info("listening", {{"address", setup.address.text()}});
  }

  void run() {
    const Duration round = setup_.config.protocol.timing().probe_interval;
    for (Instant next_round = net::now(); exists(setup_.self(), port_.addresses().config());) {
      const auto all_ready = poller_.wait_until(std::min(next_round, port_.deadline()));
      port_.drain([&](std::uint8_t index, const Numbered<Report>& report) {
        if (const auto* members = std::get_if<MembersReport>(&report.body)) {
          return follow_members(members->news.members);
        }
        const auto* sequencer = std::get_if<SequencerReport>(&report.body);
        sequencer ? heard(index, *sequencer) : watchdog_.heard_replica();
      });
      for (const net::Ready ready : all_ready) {
        if (ready.token != kPort) bury(ready.token);
      }
      if (net::now() < next_round) continue;
      for (auto& [index, ward] : wards_) keep_running(index, ward);
      watchdog_.begin_round();
      next_round = net::now() + round;
    }
  }

 private:
  static constexpr std::uint64_t kPort = nopaxos::kMaxSequencers;  // Lower tokens are sequencers.

  struct Ward {
    std::optional<Process> process;
    bool has_answered = false;  // This process has, and not another that holds its port.
    Instant next_start;
  };

  void heard(std::uint8_t index, const SequencerReport& report) {
    watchdog_.heard(index, report.status);
    std::ignore = config_fingerprint_.hear(report.process.config_fingerprint);
    if (report.peers.members > port_.addresses().config().members_version) {
      port_.send(nopaxos::sequencer_node(index), {.body = ReadMembers{}});
    }
    const auto found = wards_.find(index);
    if (found == wards_.end() || !found->second.process) return;
    follow_replicas(report.peers.replica_addresses);
    Ward& ward = found->second;
    if (ward.has_answered || std::cmp_not_equal(ward.process->pid(), report.process.pid)) return;
    // A process in another PID namespace may have the same id, so ask who has the address.
    const std::optional owner = Nameplate::find(setup_.config.sequencers[index].peer_address);
    ward.has_answered = owner && owner->pid() == ward.process->pid();
  }

  // A controller takes no orders, so it learns of a `replace` from its sequencers, which share its
  // file. It must still reach some replica when they are all silent.
  void follow_replicas(AddressesDigest theirs) {
    if (theirs == port_.addresses().digest() || net::now() < next_reading_) return;
    next_reading_ = net::now() + kLeastBetweenReadings;
    port_.addresses().read_again(setup_.invocation.config_file);
  }

  void follow_members(const nopaxos::MemberList& list) {
    if (list.version() > port_.addresses().config().members_version) port_.addresses().follow(list);
  }

  void keep_running(std::uint8_t index, Ward& ward) {
    if (!is_run_by_controller(sequencer_member(index), port_.addresses().config())) {
      return watchdog_.give_up(index);  // It has been removed, and exits by itself.
    }
    if (ward.process || net::now() < ward.next_start) return;
    ward.next_start = net::now() + kLeastBetweenStarts;
    ward.process = Nameplate::find(setup_.config.sequencers[index].peer_address);
    const bool adopted = ward.process.has_value();
    if (!adopted) {
      Invocation invocation = setup_.invocation;
      if (!invocation.binding.peers.empty()) invocation.binding.peers = setup_.address.host();
      invocation.member = sequencer_member(index);
      try {
        ward.process = Process::spawn(invocation.launch());
      } catch (const Error& error) {
        return log::error("cannot start sequencer", {{"sequencer", index}, {"why", error.what()}});
      }
      ++sequencers_started_;
    }
    poller_.watch(ward.process->fd(), index);
    log::info(adopted ? "adopted sequencer" : "started sequencer",
              {{"sequencer", index}, {"pid", ward.process->pid()}});
  }

  void bury(std::uint8_t index) {
    Ward& ward = wards_.at(index);
    std::exchange(ward.has_answered, false) ? watchdog_.exited(index)
                                            : watchdog_.failed_to_start(index);
    std::optional<Process>& process = ward.process;
    log::warn("sequencer exited", {{"sequencer", index}, {"pid", process->pid()}});
    poller_.forget(process->fd());
    process->kill();
    process.reset();
  }

  void probe(nopaxos::Node node) override {
    ControllerReport us{setup_.report(port_.drops(), port_.keyring()), setup_.self().index,
                        sequencers_started_};
    us.process.config_fingerprint = config_fingerprint_.get();
    port_.send(node, {.body = Inquire{us}});
  }

  void order_take_over(std::uint8_t standby, nopaxos::SessionNumber replaces,
                       nopaxos::Reason reason) override {
    port_.send(nopaxos::sequencer_node(standby), {.body = TakeOver{replaces, reason}});
    if (std::exchange(last_replaced_, replaces) == replaces) return;
    log::warn("ordering a takeover",
              {{"sequencer", standby}, {"old_session", replaces.value}, {"reason", name(reason)}});
  }

  void kill(std::uint8_t sequencer) override {
    const std::optional<Process>& process = wards_.at(sequencer).process;
    // Without its address we have asked it nothing, so its silence means nothing.
    if (!process || port_.addresses().all(sequencer_member(sequencer)).empty()) return;
    log::warn("killing silent sequencer", {{"sequencer", sequencer}, {"pid", process->pid()}});
    process->signal(SIGKILL);
  }

  const Setup& setup_;
  ConfigFingerprintInUse config_fingerprint_{setup_.config};
  net::Poller poller_;
  OperatorPort port_;
  nopaxos::Watchdog watchdog_;
  std::map<std::uint8_t, Ward> wards_;
  std::uint64_t sequencers_started_ = 0;
  nopaxos::SessionNumber last_replaced_;
  Instant next_reading_;
};

}  // namespace

void run_controller(const Setup& setup) { ControllerServer(setup).run(); }

}  // namespace tidelock::server
