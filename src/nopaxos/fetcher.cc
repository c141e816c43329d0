#include "nopaxos/fetcher.h"

#include <algorithm>

namespace tidelock::nopaxos {
namespace {

// How far it asks beyond the first missing item. That bounds its memory, and the donor's cache.
constexpr std::uint64_t kMostReach = 8192;
constexpr Duration kPaceSlack = 2ms;   // A busy loop turns about this often.
constexpr double kLeastGain = 3;       // Times the live rate, whatever the delay or the loss.
constexpr Duration kLeastPause = 2ms;  // A shorter silence may be another transfer's turn.
constexpr int kSmoothing = 8;
constexpr std::size_t kItemsPerProbe = 2;
constexpr unsigned kMostDoublings = 10;
constexpr int kProbesPerSilence = 8;
constexpr Duration kLongestProbeWait = 100ms;  // Unless the path is longer.
constexpr std::size_t kRequestsPerWindow = 4;  // At least, so that the path never runs empty.

}  // namespace

Fetcher::Fetcher(const Settings& settings, int haste)
    : least_reach_(settings.fetch_window),
      min_retry_(settings.min_retry),
      heartbeat_(settings.heartbeat_interval),
      unscaled_limit_(static_cast<double>(settings.catch_up_bytes_per_second) * haste),
      limit_(unscaled_limit_, kPaceSlack),
      spread_(unscaled_limit_, kPaceSlack) {}

void Fetcher::set_scale(double scale) {
  limit_.set_rate(unscaled_limit_ * std::min(scale, kMostCatchUpScale));
}

std::vector<ItemRequest> Fetcher::due(std::uint64_t first, std::uint64_t last, Have have,
                                      Agenda& agenda) {
  forget_outside(first, last);
  limit_.keep_up_with(last);
  if (first > last) return {};
  // The caller may have dropped what had come.
  if (next_ < first || (!open_.contains(first) && !have(first))) next_ = first;

  std::vector<ItemRequest> requests;
  find_losses(agenda);
  const std::uint64_t reach = least_reach_ + std::min((last - first) / 2, kMostReach);
  fill_window(requests, first + std::min(reach, last - first + 1), have, agenda);
  probe_if_silent(requests, agenda);
  return requests;
}

void Fetcher::forget_outside(std::uint64_t first, std::uint64_t last) {
  open_.erase(open_.begin(), open_.lower_bound(first));
  lost_.erase(lost_.begin(), lost_.lower_bound(first));
  open_.erase(open_.upper_bound(last), open_.end());
  lost_.erase(lost_.upper_bound(last), lost_.end());
  next_ = std::min(next_, last + 1);
}

// Only an answer to a later ask shows a loss, as in TCP's RACK. So a queue or a pause of any length
// causes no copies.
void Fetcher::find_losses(Agenda& agenda) {
  const Duration wait = round_trip() * 5 / 4 + min_retry_;
  for (; !sent_.empty(); sent_.pop_front()) {
    const Sent& oldest = sent_.front();
    if (!is_on_its_way(oldest)) continue;
    if (oldest.at > path_.perhaps_answered_ask_at) return;
    // Unless it was overtaken, it may be behind the answers that are still coming.
    const bool overtaken = oldest.at < path_.answered_ask_at;
    if (!agenda.reached((overtaken ? oldest.at : path_.heard_at) + wait)) return;
    lost_.insert(oldest.item);
    path_.window.note_loss(oldest.at);
  }
}

void Fetcher::fill_window(std::vector<ItemRequest>& requests, std::uint64_t end, Have have,
                          Agenda& agenda) {
  path_.window.allow_queue(urgency_.group_waits() ? heartbeat_ : 0s);
  // Where a link cannot carry this least rate, its queue still stays well below a failure timeout.
  const double least_rate = kLeastGain * urgency_.live_bytes_per_second();
  const double least_bytes =
      least_rate * std::chrono::duration<double>(std::min(round_trip(), 2 * heartbeat_)).count();
  const auto window =
      static_cast<std::size_t>(std::max(path_.window.bytes(), least_bytes) / mean_bytes_);
  const std::size_t full_request =
      std::clamp<std::size_t>(window / kRequestsPerWindow, 1, kMostPerRequest);
  spread_.set_rate(std::max(path_.window.bytes_per_second(), 2 * least_rate) * wire::kMaxMessage /
                   mean_bytes_);

  const auto finds_new = [&] {
    while (next_ < end && (have(next_) || open_.contains(next_))) ++next_;
    return next_ < end;
  };
  while (!lost_.empty() || finds_new()) {
    std::size_t room = window - std::min(window, open_.size() - lost_.size());
    if (room < (lost_.empty() ? full_request : 1)) return path_.window.note_full();
    if (!limit_.allows(agenda)) return;
    if (!spread_.allows(agenda)) return path_.window.note_full();
    for (room = std::min(room, kMostPerRequest); room > 0 && (!lost_.empty() || finds_new());
         --room) {
      ask(requests, lost_.empty() ? next_++ : *lost_.begin(), agenda.now());
    }
  }
}

// The answer to a probe shows what is lost. A probe is small, so beyond a heartbeat the waits grow
// only slowly: a donor that comes back should not be taken for gone.
void Fetcher::probe_if_silent(std::vector<ItemRequest>& requests, Agenda& agenda) {
  const auto oldest =
      std::ranges::find_if(sent_, [&](const Sent& each) { return is_on_its_way(each); });
  if (oldest == sent_.end()) return;
  const Duration silence = path_.probes > 0 ? path_.probed_at - oldest->at : 0s;
  const Duration usual = std::max(2 * round_trip(), silence / kProbesPerSilence);
  const Duration longest = std::max({heartbeat_, 2 * path_.window.base_round_trip().value_or(0s),
                                     std::min(usual, kLongestProbeWait)});
  const Duration wait =
      (2 * round_trip() + min_retry_) * (1 << std::min(path_.probes, kMostDoublings));
  const Instant since = std::max({oldest->at, path_.heard_at, path_.probed_at});
  if (!agenda.reached(since + std::min(wait, longest))) return;

  ++path_.probes;
  path_.probed_at = agenda.now();
  agenda.continue_at_once();
  auto each = open_.begin();
  for (std::size_t count = 0; count < kItemsPerProbe && each != open_.end(); ++count, ++each) {
    ask(requests, each->first, agenda.now());
    each->second.ambiguous = true;
  }
}

void Fetcher::ask(std::vector<ItemRequest>& requests, std::uint64_t item, Instant now) {
  Ask& ask = open_[item];
  if (ask.attempts == 0) {
    ask = {.first_at = now, .ambiguous = item >= forgotten_.first && item <= forgotten_.second};
    limit_.charge();
  }
  spread_.charge();
  ask.at = now;
  add_item(requests, ask.attempts++, item);
  lost_.erase(item);
  sent_.push_back({item, now});
}

bool Fetcher::arrived(std::uint64_t item, std::size_t bytes, Instant now) {
  const auto found = open_.find(item);
  const Duration silence = found != open_.end() ? note_silence(found->second.at, now) : 0s;
  if (item < next_) path_.heard_at = now;  // A donor that sends copies is not silent.
  if (found == open_.end()) return false;
  const Ask ask = found->second;
  const Duration waited = now - ask.at;
  const std::optional<Duration> base = path_.window.base_round_trip();
  path_.answered_ask_at = std::max(path_.answered_ask_at, ask.first_at);
  const bool is_certain = ask.attempts == 1 && !ask.ambiguous;
  // A quicker answer is to an earlier ask for the same item.
  if (is_certain || waited >= base.value_or(0s)) {
    path_.perhaps_answered_ask_at = std::max(path_.perhaps_answered_ask_at, ask.at);
    if (is_certain || (base && !ask.ambiguous)) {
      path_.window.note_answer(ask.at, silence, charge_for(bytes), now);
    }
  }
  if (is_certain) {
    Duration& smoothed = path_.smoothed_round_trip;
    smoothed = smoothed == 0s ? waited : smoothed + (waited - smoothed) / kSmoothing;
    path_.last_round_trip = waited;
  } else if (is_unanswered()) {  // The silence may have been the round trip.
    const Duration at_most = base ? std::max(heartbeat_, 2 * round_trip()) : kLongestProbeWait;
    path_.last_round_trip = std::min(now - ask.first_at, at_most);
  }
  path_.probes = 0;
  mean_bytes_ += (static_cast<double>(charge_for(bytes)) - mean_bytes_) / kSmoothing;
  return close(item, bytes);
}

// Returns the longest pause in the wait for an answer that comes now.
Duration Fetcher::note_silence(Instant asked_at, Instant now) {
  const auto within = [&] { return std::min(path_.silence, path_.silence_ended_at - asked_at); };
  const Duration latest = now - std::max(path_.heard_at, asked_at);
  if (path_.silence_ended_at <= asked_at || latest >= within()) {
    path_.silence = latest;
    path_.silence_ended_at = now;
  }
  return within() >= kLeastPause ? within() : 0s;
}

bool Fetcher::close(std::uint64_t item, std::size_t bytes) {
  if (open_.erase(item) == 0) return false;
  lost_.erase(item);
  limit_.settle(bytes);
  return true;
}

void Fetcher::clear() {
  if (!open_.empty()) forgotten_ = {open_.begin()->first, open_.rbegin()->first};
  open_.clear();
  lost_.clear();
  sent_.clear();
  next_ = 0;
}

void Fetcher::change_donor() {
  clear();
  path_ = {};
  mean_bytes_ = wire::kMaxMessage;
}

bool Fetcher::is_on_its_way(const Sent& sent) const {
  const auto found = open_.find(sent.item);
  return found != open_.end() && found->second.at == sent.at && !lost_.contains(sent.item);
}

Duration Fetcher::round_trip() const {
  const Duration measured = std::max(path_.smoothed_round_trip, path_.last_round_trip);
  return measured > 0s ? measured : min_retry_;
}

}  // namespace tidelock::nopaxos
