#include "api/engine.h"

#include <fmt/core.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>

#include "base/background_thread.h"
#include "base/error.h"
#include "config/endpoints.h"

namespace tidelock::api {
namespace {

constexpr Duration kAlarmSlack = 1ms;  // How late a slewed clock may make a timer.
// Anyone can forge a rejection, so a real sequencer gets this long to contradict it.
constexpr Duration kBenefitOfTheDoubt = 300ms;
constexpr int kJobsInAStep = 256;
// A step that is this near is mostly the end of a spacing, before which no call would leave.
constexpr Duration kWorthAWake = 200us;
constexpr Instant kAtOnce = Instant::min();

// Setting it also makes it unreadable again.
void set_alarm(const net::Descriptor& alarm, Instant when) {
  const itimerspec setting = when == kNever ? itimerspec{} : net::boottime_alarm(when, kAlarmSlack);
  net::require(::timerfd_settime(alarm.get(), TFD_TIMER_ABSTIME, &setting, nullptr), "set a timer");
}

// Each acquire needs a secret. No forked child can repeat one, since it never touches the core.
Entropy buffered_entropy() {
  return [words = std::array<std::uint64_t, 32>(), left = std::size_t{0}]() mutable {
    if (left == 0) {
      net::require(::getentropy(words.data(), sizeof words), "get random bits from the kernel");
      left = words.size();
    }
    return std::exchange(words[--left], 0);
  };
}

}  // namespace

Engine::Engine(const config::Config& config, const client::Settings& settings,
               const seal::PrincipalKey& key, const Sources& sources, client::Routes routes,
               Callbacks callbacks)
    : alarm_(::timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC), "create a timer"),
      socket_(config, sources, poller_, waker_),
      connection_({socket_.frontends(), routes}, key, *this, buffered_entropy()),
      client_(connection_.connection(), settings),
      acquirer_(client_),
      callbacks_(std::make_shared<CallbackThread>(callbacks)) {
  if (sources.new_key)
    key_file_.emplace(KeyFile{.sources = sources, .latest = key}, [this] { waker_.wake(); });
  for (const int fd : {waker_.fd(), alarm_.get()}) poller_.watch(fd);
  thread_ = start_background_thread([this] { serve(); });
}

bool Engine::KeyFile::poll(Instant) {
  try {
    const std::optional replaced = sources.new_key();
    latest = replaced.value_or(latest);
    return !std::exchange(refusal, {}).empty() || replaced;
  } catch (const Error& error) {
    const std::string warning = fmt::format("this client keeps its old key: {}", error.what());
    return std::exchange(refusal, warning) != warning;
  }
}

void Engine::KeyFile::announce() const {
  if (!refusal.empty()) sources.warn(refusal);
}

// NOLINTBEGIN(clang-analyzer-cplusplus.NewDeleteLeaks): that is its purpose.
void leak(std::shared_ptr<void> object) {
  std::ignore = std::make_unique<std::shared_ptr<void>>(std::move(object)).release();
}
// NOLINTEND(clang-analyzer-cplusplus.NewDeleteLeaks)

void Engine::queue_or_run(absl::FunctionRef<void()> queue, absl::FunctionRef<void(Instant)> run) {
  if (inherited()) return;
  if (std::unique_lock lock(jobs_mutex_); !closed_) {
    queue();
    if (std::exchange(steps_soon_, true)) return;
    lock.unlock();
    return waker_.wake();
  }
  inspect([&](Instant now) {
    run(now);
    watcher_.stop_waiting(now);
    ranges_.stop_waiting(now);
    client_.abandon(now);
  });
}

void Engine::begin_closing(Duration grace) {
  post([this, grace](Instant now) {
    close_by_ = std::min(close_by_, now + grace);
    run_timed_jobs(kNever, now);
    acquirer_.stop_waiting(now);
    watcher_.stop_waiting(now);
    ranges_.stop_waiting(now);
  });
}

void Engine::close(Duration grace) {
  if (inherited()) return leak(shared_from_this());
  begin_closing(grace);
  std::call_once(joined_, [this] {
    thread_.join();
    inspect([this](Instant) { key_file_.reset(); });
    callbacks_->stop();
  });
}

void Engine::when_closed(Job job) {
  if (inherited()) return;
  inspect([&](Instant now) { closed_ ? job(now) : when_closed_.push_back(std::move(job)); });
}

void Engine::send(const nopaxos::Endpoint& to, ByteView datagram) {
  const net::Address address = config::address_of(to);
  if (!connection_.connection().frontends().has_route()) {
    socket_.seek_working_port(address, connection_.channel(), net::now_counting_suspend());
  }
  socket_.send(address, datagram);
}

void Engine::serve() {
  for (Instant next = kNever; !finished_;) {
    if (next != kAtOnce) {
      set_alarm(alarm_, next);
      poller_.wait_until(kNever);
    }
    callbacks_->wake_after([&] { next = step(); });
  }
  inspect([this](Instant now) {
    std::unique_lock lock(jobs_mutex_);
    closed_ = true;
    lock.unlock();
    while (run_some_jobs(now)) continue;
    // A wait ends in two moves: first its request, and then, on its timer, itself.
    acquirer_.stop_waiting(now);
    watcher_.stop_waiting(now);
    ranges_.stop_waiting(now);
    client_.abandon(now);
    for (client::Holding* holding : holdings_) holding->stop_renewing(now);
    connection_.advance(now);
    client_.abandon(now);
    while (!timed_jobs_.empty()) {
      run_timed_jobs(kNever, now);
      client_.abandon(now);
    }
    for (const auto& mirror : std::exchange(mirrors_, {})) mirror->abandon(now);
    for (const Job& job : std::exchange(when_closed_, {})) job(now);
  });
}

Instant Engine::step() {
  const std::span datagrams = inbox_.receive(socket_.socket());
  return inspect([&](Instant now) {
    for (const net::Datagram& datagram : datagrams) {
      const nopaxos::Endpoint from = config::endpoint_of(datagram.peer);
      socket_.on_datagram([&] { return connection_.receive(from, datagram.bytes, now); }, now);
    }
    socket_.share_news(connection_.connection().frontends());
    waker_.clear();  // Before looking for any of the news that it announces.
    if (key_file_ && key_file_->poll() && key_file_->key() != connection_.channel().key()) {
      connection_.rekey(key_file_->key());
      client_.on_new_key(now);
    }
    std::ignore = run_some_jobs(now);
    run_timed_jobs(now, now);
    client::Connection& connection = connection_.connection();
    if (socket_.poll() || socket_.has_learned()) {
      connection.set_known_frontends(socket_.frontends());
    }
    const Instant give_up_at = give_up_if_rejected(now);
    const Instant advance_at = connection_.advance(now);
    socket_.note_route(connection.frontends().has_route() && !connection.is_searching(), now);
    const Instant job_at = timed_jobs_.empty() ? kNever : timed_jobs_.begin()->first;
    return plan_next_step(std::min({give_up_at, advance_at, job_at, wind_down(now)}), now);
  });
}

// The first calls of a large burst leave, and are answered, while the later ones are begun.
bool Engine::run_some_jobs(Instant now) {
  if (taken_jobs_.empty()) {
    const std::scoped_lock lock(jobs_mutex_);
    taken_jobs_.swap(jobs_);
  }
  int ran = 0;
  for (; ran < kJobsInAStep && !taken_jobs_.empty(); ++ran) taken_jobs_.run_first(now);
  return ran > 0;
}

Instant Engine::plan_next_step(Instant due, Instant now) {
  const std::scoped_lock lock(jobs_mutex_);
  if (!jobs_.empty() || !taken_jobs_.empty()) due = kAtOnce;
  steps_soon_ = due <= now + kWorthAWake;
  stalls_.note_run(now, due);
  return due;
}

void Engine::run_at(Instant when, Job job) { timed_jobs_.emplace(when, std::move(job)); }

void Engine::run_timed_jobs(Instant due, Instant now) {
  while (!timed_jobs_.empty() && timed_jobs_.begin()->first <= due) {
    timed_jobs_.extract(timed_jobs_.begin()).mapped()(now);
  }
}

bool Engine::rejected() const {
  if (connection_.connection().has_met_old_servers()) return true;
  return connection_.channel().complaint() && !connection_.channel().connected();
}

Instant Engine::give_up_if_rejected(Instant now) {
  if (now >= give_up_at_ && rejected()) client_.abandon(now);
  const bool in_vain = rejected() && !client_.idle();
  give_up_at_ = in_vain ? std::min(give_up_at_, now + kBenefitOfTheDoubt) : kNever;
  return give_up_at_;
}

Instant Engine::wind_down(Instant now) {
  if (close_by_ == kNever) return kNever;
  if (client_.idle() && client_.identity() != leases::ClientId{}) {
    client_.leave(now);
    return now;
  }
  finished_ = client_.idle() || now >= close_by_;
  return close_by_;
}

std::string Engine::with_key_problem(const std::string& message) const {
  const std::string problem = key_file_ ? key_file_->latest_problem() : "";
  return problem.empty() ? message : fmt::format("{} ({})", message, problem);
}

Failure Engine::explain_silence(bool may_have_effect) const {
  if (connection_.connection().has_met_old_servers()) {
    return {Failure::Code::kRejected,
            "the cluster's servers run release 0.2.0, which this client cannot use; upgrade them"};
  }
  const std::optional<seal::Complaint>& complaint = connection_.channel().complaint();
  if (rejected()) return {Failure::Code::kRejected, with_key_problem(complaint->explain())};

  std::string cause =
      fmt::format("no answer in time from {}; see `tidelock status`", socket_.describe());
  const auto& refusal = connection_.connection().last_refusal();
  if (refusal && refusal->at > net::now_counting_suspend() - client_.settings().retry_for) {
    cause =
        refusal->reason == nopaxos::Deferral::Reason::kOverRate
            ? "this client, or its principal, is over its rate of calls; see `tidelock principals`"
            : "the service is overloaded; `tidelock status` names the busiest hosts";
  }
  if (complaint) cause = complaint->explain();
  cause = with_key_problem(cause);
  if (!may_have_effect) return {Failure::Code::kNotExecuted, "nothing was done: " + cause};
  return {Failure::Code::kUnknown, "the request may or may not have taken effect: " + cause};
}

}  // namespace tidelock::api
