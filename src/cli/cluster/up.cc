// `tidelock up`: a whole cluster on this machine, in the foreground.
#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <cerrno>
#include <set>

#include "admin/founding/init.h"
#include "admin/local/local_cluster.h"
#include "admin/status/diagnosis.h"
#include "base/error.h"
#include "cli/cluster/stop_signals.h"
#include "cli/keys/principals.h"
#include "cli/leases/access.h"
#include "cli/output.h"
#include "etcd/front.h"
#include "gateway/gateway.h"
#include "monitor/monitor.h"
#include "net/clock.h"

namespace tidelock::cli {
namespace {

using server::Member;

constexpr Duration kLookEvery = 200ms;
constexpr Duration kLookEveryAtFirst = 10ms;
constexpr Duration kExplainAfter = 10s;

bool output_closes_within(Duration wait) {
  pollfd output{.fd = STDOUT_FILENO};
  return ::poll(&output, 1, static_cast<int>(wait / 1ms)) > 0;
}

class Session {
 public:
  Session(const Options& options, const config::Config& config, std::string etcd_address)
      : options_(options),
        etcd_address_(std::move(etcd_address)),
        cluster_(options.config_file, config, {}) {}

  // The libraries' test helpers read these lines, in this order. A test that dies closes its pipe.
  void run_for_a_test() {
    if (!await_service()) return;
    provide_client_key();
    const net::Address any_port = net::Address::resolve(gateway::kUsualAddress).with_port(0);
    gateway_.emplace(cluster_.config(), http::Listen{any_port}, gateway::Gateway::Options{});
    start_etcd();
    const std::string key = cluster_.config().client_key;
    if (options_.json) {
      print_with_etcd(
          {{"config", options_.config_file}, {"key", key}, {"gateway", gateway_->url()}});
    } else {
      say("TIDELOCK_CONFIG={}\nTIDELOCK_KEY={}\nTIDELOCK_GATEWAY={}\n", options_.config_file, key,
          gateway_->url());
      if (etcd_) say("ETCDCTL_ENDPOINTS={}\n", etcd_->url());
    }
    while (!stop_.arrive_within(0s) && !output_closes_within(kLookEvery)) continue;
  }

  void run() {
    if (!await_service()) return;
    provide_client_key();
    start_http(monitor_, monitor::kUsualAddress, options_.config_file);
    start_http(gateway_, gateway::kUsualAddress, cluster_.config(), gateway::Gateway::Options{});
    start_etcd();
    welcome();
    const server::ClusterStatus status = cluster_.status();
    if (status.serving() && status.replicas[*status.leader()]->grants_in > 0s) {
      warn("It grants nothing yet, since it may follow another cluster; see `{}`.\n",
           command("shorten-wait --help"));
    }
    while (!stop_.arrive_within(kLookEvery)) report_exits();
  }

 private:
  // False if we were told to stop first.
  bool await_service() {
    const Instant began = net::now();
    for (bool explained = false; !stop_.arrive_within(kLookEveryAtFirst);) {
      for (const Member member : exited()) {
        throw Error("{} did not start: {}", member.name(), cluster_.last_words(member));
      }
      const server::ClusterStatus status = cluster_.status();
      const bool late = net::now() - began > kExplainAfter;
      if (status.all_ready() || (late && status.serving())) return true;
      if (!late || std::exchange(explained, true)) continue;
      const server::Finding why = diagnose(status, cluster_.config()).front();
      warn("Not serving yet: {}; {}.\n", why.problem, why.advice);
    }
    return false;
  }

  // A founder that starts late leaves the key that `init` wrote, which has never worked.
  [[nodiscard]] bool lacks_client_key() {
    const config::Path& file = cluster_.config().client_key;
    if (!exists(file)) return true;
    const server::ClusterStatus status = cluster_.status();
    if (!status.serving()) return false;
    const server::ReplicaReport& leader = *status.replicas[*status.leader()];
    return leader.grants_in > 0s && leader.config.limits &&
           leader.config.limits->ttl_ceiling == leases::kUnknownTtl &&
           seal::read_principal_key(file).credential == seal::kFirstCredential;
  }

  // The servers are of use without it, as when the operator has removed `default`.
  void provide_client_key() {
    try {
      if (lacks_client_key()) write_client_key(options_);
    } catch (const Error& error) {
      warn("{} was not written: {}.\n", cluster_.config().client_key.string(), error.what());
    }
  }

  template <class Server>
  static void start_http(std::optional<Server>& server, const char* usual_address,
                         const auto& config, const auto&... options) {
    const net::Address usual = net::Address::resolve(usual_address);
    try {
      server.emplace(config, http::Listen{usual}, options...);
    } catch (const Error&) {  // Another cluster may have the port.
      server.emplace(config, http::Listen{usual.with_port(0)}, options...);
    }
  }

  void start_etcd() {
    if (etcd_address_.empty()) return;
    const etcd::Front::Options front;
    const Access access;
    api::Administrator admin = access.connect_as_admin(options_);
    if (!admin.space(front.space).info().wait()) {
      const Result<SpaceInfo> added =
          admin.change_space({front.space, leases::RecordWrite::Add{}}).wait();
      if (!added) throw Error("cannot make the space {}: {}", front.space, added.failure().message);
    }
    api::Setup setup = access.setup_as_admin(options_);
    setup.sources.warn = api::warn_on_standard_error;
    etcd_.emplace(setup, http::Listen{net::Address::resolve(etcd_address_)}, front);
  }

  void print_with_etcd(Json facts) const {
    if (etcd_) facts["etcd"] = etcd_->url();
    print(options_, facts);
  }

  // A browser sends nobody what follows the #.
  [[nodiscard]] std::string link_to_page() const {
    const seal::Keyring keyring = seal::read_keyring(cluster_.config().cluster_key);
    const monitor::Pass pass{.expires = monitor::wall_time() + monitor::kUsualLifetime};
    return fmt::format("{}#{}", monitor_->url(), sign(pass, keyring.issue(leases::kOperator)));
  }

  void welcome() const {
    if (options_.json) {
      print_with_etcd({{"serving", true},
                       {"config", options_.config_file},
                       {"page", link_to_page()},
                       {"gateway", gateway_->url()}});
    } else {
      const config::Config& config = cluster_.config();
      const std::size_t proxies = config.protocol.proxies;
      say("Tidelock is up: {} replicas, {}{} sequencers and their controller.\n",
          std::ranges::count(config.replicas, false, &config::Replica::vacant),
          proxies == 0 ? "" : fmt::format("{} prox{}, ", proxies, proxies == 1 ? "y" : "ies"),
          std::ranges::count(config.sequencers, false, &config::Sequencer::vacant));
      say("Its status page is at {}\n", link_to_page());
      say("Its HTTP gateway is at {}\n", gateway_->url());
      if (etcd_) say("Its etcd front is at {}\n", etcd_->url());
      say("Its configuration, keys, data and logs are in {}. In another shell, try:\n\n",
          absolute(cluster_.config_file()).parent_path().string());
      for (const char* words :
           {"status", "acquire printer --ttl 30s", "get printer", "failover", "--help"}) {
        say("  {}\n", command(words));
      }
      say("\nCtrl-C stops everything and keeps the data.\n");
    }
  }

  void report_exits() {
    for (const Member member : exited()) {
      if (!reported_.insert(member).second) continue;
      warn("{} has exited; see {}. Unless you removed it, bring it back in another shell:\n  {}\n",
           member.name(), cluster_.log_file(member).string(), command(member.name()));
    }
  }

  [[nodiscard]] std::vector<Member> exited() const {
    std::vector<Member> members = server::members_of(cluster_.config());
    std::erase_if(members, [&](Member member) {
      return is_run_by_controller(member, cluster_.config()) || cluster_.pid(member) != 0;
    });
    return members;
  }

  // As it must be typed in our folder.
  [[nodiscard]] std::string command(const std::string& words) const {
    const bool plain = options_.config_file == Options().config_file || words.starts_with('-');
    return fmt::format("{} {}{}", program_invocation_name, words,
                       plain ? "" : " --config " + options_.config_file);
  }

  const Options& options_;
  std::string etcd_address_;  // Empty for none.
  StopSignals stop_;
  server::LocalCluster cluster_;
  std::optional<monitor::Monitor> monitor_;
  std::optional<gateway::Gateway> gateway_;
  std::optional<etcd::Front> etcd_;
  std::set<Member> reported_;
};

struct Up {
  std::optional<std::size_t> proxies;
  bool temporary = false;
  std::string etcd;
  const CLI::Option* config_flag = nullptr;

  void declare(CLI::App& app) {
    config_flag = app.get_option("--config")->default_str(kLocalConfig);
    app.add_option("--proxies", proxies, "Run this many proxies, now and in later runs")
        ->type_name("N")
        ->check(CLI::Range(std::size_t{0}, nopaxos::kMaxProxies));
    app.add_option("--etcd", etcd,
                   "Serve etcd's clients on this loopback address, from the space etcd")
        ->type_name("HOST:PORT");
    app.add_flag("--temporary", temporary,
                 "For tests: make a new cluster, ignoring --config. Delete it on Ctrl-C, or once "
                 "the pipe from standard output is closed");
    app.footer("Makes the cluster on first use. A replica or proxy that you kill stays down.");
  }

  [[nodiscard]] Exit run(Options options) const {
    if (temporary) return run_temporary(options);
    // The package's file is a real cluster's, whose servers must not all be started here.
    if (config_flag->count() == 0) options.config_file = kLocalConfig;
    const config::Path file = options.config_file;
    if (exists(file) && proxies) server::set_local_proxies(file, *proxies);
    Session(
        options,
        exists(file) ? options.load_config() : server::default_config(file, proxies.value_or(0)),
        etcd)
        .run();
    return Exit::kDone;
  }

  [[nodiscard]] Exit run_temporary(Options& options) const {
    const StopSignals held_back;
    std::string folder = absolute(std::filesystem::temp_directory_path()) / "tidelock-XXXXXX";
    if (::mkdtemp(folder.data()) == nullptr) {
      throw Error("cannot make {}: {}", folder, net::last_error());
    }
    const absl::Cleanup remove = [&] {
      std::error_code ignored;
      std::filesystem::remove_all(folder, ignored);
    };
    options.config_file = folder + "/tidelock.toml";
    config::Config config = server::LocalCluster::scratch_config(folder, proxies.value_or(0));
    config.limits = {};                     // Those of any new cluster.
    config.layout.segment_bytes = 1 << 20;  // Many tests may run at once.
    config.protocol.snapshot_after_bytes = 16 << 20;
    config.frontend_threads = 1;
    Session(options, config, etcd).run_for_a_test();
    return Exit::kDone;
  }
};

}  // namespace

void add_up(Commands& commands) {
  commands.add<Up>("up", "Run a whole cluster on this machine, until Ctrl-C");
}

}  // namespace tidelock::cli
