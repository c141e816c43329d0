#include <algorithm>
#include <map>

#include "etcd/services.h"

namespace tidelock::etcd {
namespace {

using Create = pb::WatchRequest::Create;

constexpr std::int64_t kNoWatch = -1;
constexpr std::size_t kBatchBytes = 128 << 10;
constexpr std::size_t kFragmentBytes = 1 << 20;
// etcd's is ten minutes. A client resumes from its last news, and a busy space's history is short.
constexpr Duration kProgressInterval = 5s;

// One stream, and its watches.
class WatchStream final : public Session {
 public:
  WatchStream(Core& core, Call& call) : core_(core), call_(call) {}

  void take(const std::shared_ptr<const pb::WatchRequest>& request);
  void on_over() override;

 private:
  class Watch;

  [[nodiscard]] Revision revision() const { return core_.mirror().revision(); }
  static pb::WatchResponse about(std::int64_t id) {
    pb::WatchResponse response;
    response.set_watch_id(id);
    return response;
  }
  void send(pb::WatchResponse response) { call_.answer(std::move(response), revision()); }

  [[nodiscard]] bool can_serve_at_once(const pb::WatchRequest& request) const;
  void serve(const std::shared_ptr<const pb::WatchRequest>& request, bool is_fresh);
  void create(const std::shared_ptr<const Create>& request, bool is_fresh);
  void begin(std::int64_t id, const std::shared_ptr<Watch>& watch, Revision start);
  void cancel(std::int64_t id, Revision compacted = {});
  void report_progress(Instant now);

  Core& core_;
  Call& call_;  // It keeps this.
  std::map<std::int64_t, std::shared_ptr<Watch>> watches_;
  std::int64_t next_id_ = 0;
  std::size_t waiting_ = 0;  // Requests, for barriers.
  bool reports_progress_ = false;
  client::Timer progress_{core_.cluster.schedule(), [this](Instant now) { report_progress(now); }};
};

class WatchStream::Watch final : public Watcher {
 public:
  Watch(WatchStream& stream, std::int64_t id, std::shared_ptr<const Create> request, KeyRange keys,
        Revision start)
      : Watcher(std::move(keys), start), stream_(stream), id_(id), request_(std::move(request)) {}

  // After a barrier. No later compaction concerns it.
  void note_compaction(Revision compacted) { compacted_ = compacted; }

  [[nodiscard]] bool wants_progress() const { return request_->progress_notify(); }
  [[nodiscard]] bool has_room() const override { return stream_.call_.has_room(); }
  // Patroni overlooks the cancellation, so the stream ends too, once its other watches have theirs.
  void on_compacted() override {
    stream_.cancel(id_, stream_.core_.mirror().compacted());
    stream_.core_.cluster.post(
        [call = stream_.call_.shared_from_this()] { call->finish(error::kHistoryLost); });
  }

  // Only fragments part the events of one revision.
  std::size_t take(Changes changes) override {
    pb::WatchResponse batch = about(id_);
    std::size_t bytes = 0;
    for (std::size_t taken = 0; taken < changes.size();) {
      const Version& change = *changes[taken++];
      if (!is_filtered(change)) bytes += describe_event(change, *batch.add_events());
      const bool is_last = taken == changes.size();
      const bool is_whole = is_last || changes[taken]->revision != change.revision;
      const bool is_full = is_whole ? is_last || bytes >= kBatchBytes
                                    : request_->fragment() && bytes >= kFragmentBytes;
      if (!is_full || (batch.events().empty() && !is_unfinished_)) continue;
      batch.set_fragment(is_unfinished_ = !is_whole);
      stream_.call_.answer(std::exchange(batch, about(id_)), change.revision);
      bytes = 0;
      if (is_whole && !has_room()) return taken;
    }
    return changes.size();
  }

 private:
  [[nodiscard]] bool is_filtered(const Version& change) const {
    return std::ranges::count(request_->filters(),
                              change.is_deletion() ? Create::NODELETE : Create::NOPUT) > 0;
  }

  std::size_t describe_event(const Version& change, pb::Event& event) const {
    if (change.is_deletion()) event.set_type(pb::Event::DELETE);
    describe(row_of(change), *event.mutable_kv());
    if (request_->prev_kv() && change.revision > compacted_) {
      const Version* before = change.key->at(change.revision.previous());
      if (before != nullptr) describe(row_of(*before), *event.mutable_prev_kv());
    }
    return event.ByteSizeLong();
  }

  WatchStream& stream_;
  std::int64_t id_;
  std::shared_ptr<const Create> request_;
  Revision compacted_;
  bool is_unfinished_ = false;  // Its last message was a fragment.
};

// Go's client creates one watch at a time, so a barrier before each confirmation would bound its
// lock handovers. The header of a stale mirror is harmless to a watch that starts at or before it.
bool WatchStream::can_serve_at_once(const pb::WatchRequest& request) const {
  const Follower& follower = core_.follower;
  if (waiting_ > 0 || !follower.is_loaded()) return false;
  if (request.has_cancel_request()) return true;
  const Revision start = revision_of(request.create_request().start_revision());
  return start != Revision{} && start <= revision() &&
         follower.standing().state() == Standing::State::kCurrent;
}

void WatchStream::take(const std::shared_ptr<const pb::WatchRequest>& request) {
  if (can_serve_at_once(*request)) return serve(request, /*is_fresh=*/false);
  ++waiting_;
  core_.when_fresh(call_.shared_from_this(), [this, request] {
    --waiting_;
    serve(request, /*is_fresh=*/true);
  });
}

void WatchStream::serve(const std::shared_ptr<const pb::WatchRequest>& request, bool is_fresh) {
  if (request->has_create_request()) return create({request, &request->create_request()}, is_fresh);
  if (request->has_cancel_request()) return cancel(request->cancel_request().watch_id());
  if (!request->has_progress_request()) return;
  core_.watchers.show_news();
  const auto is_current = [&](const auto& each) { return each.second->is_at(revision()); };
  if (std::ranges::all_of(watches_, is_current)) send(about(kNoWatch));
}

void WatchStream::on_over() {
  for (const auto& [id, watch] : std::exchange(watches_, {})) core_.watchers.remove(watch);
  progress_.set(kNever);
}

void WatchStream::create(const std::shared_ptr<const Create>& request, bool is_fresh) {
  const Bytes key = request->key().empty() ? Bytes(1, '\0') : request->key();
  KeyRange keys = range_of(key, request->range_end());
  std::int64_t id = request->watch_id();
  std::string_view refusal;
  if (id != 0 && watches_.contains(id)) {
    refusal = "mvcc: duplicate watch ID provided on the WatchStream";
  }
  if (keys.end == key) refusal = "mvcc: watcher range is empty";
  if (request->start_revision() < 0) refusal = error::kCompacted.text;
  if (id == 0 && refusal.empty()) {
    while (watches_.contains(id = next_id_++)) continue;
  }

  pb::WatchResponse response = about(refusal.empty() ? id : kNoWatch);
  response.set_created(true);
  response.set_canceled(!refusal.empty());
  response.set_cancel_reason(std::string(refusal));
  send(std::move(response));
  if (!refusal.empty()) return;
  const Revision start =
      request->start_revision() > 0 ? revision_of(request->start_revision()) : revision().next();
  const auto watch = watches_[id] =
      std::make_shared<Watch>(*this, id, request, std::move(keys), start);
  const auto job = std::bind_front(&WatchStream::begin, this, id, watch, start);
  is_fresh ? job() : core_.when_fresh(call_.shared_from_this(), job);
  if (request->progress_notify() && !std::exchange(reports_progress_, true)) {
    progress_.set(Cluster::now() + kProgressInterval);
  }
}

// After a barrier, since only that shows every compaction.
void WatchStream::begin(std::int64_t id, const std::shared_ptr<Watch>& watch, Revision start) {
  const auto found = watches_.find(id);
  if (found == watches_.end() || found->second != watch) return;
  const Revision compacted = core_.mirror().compacted();
  if (start <= revision() && start < compacted) return cancel(id, compacted);
  watch->note_compaction(core_.mirror().oldest_readable());
  core_.watchers.add(watch);
}

void WatchStream::cancel(std::int64_t id, Revision compacted) {
  const auto watch = watches_.extract(id);
  if (watch.empty()) return;
  core_.watchers.remove(watch.mapped());
  pb::WatchResponse response = about(id);
  response.set_canceled(true);
  response.set_compact_revision(number(compacted));
  send(std::move(response));
}

void WatchStream::report_progress(Instant now) {
  progress_.set(now + kProgressInterval);
  if (!core_.follower.is_loaded()) return;
  core_.watchers.show_news();
  for (const auto& [id, watch] : watches_) {
    if (watch->wants_progress() && watch->is_at(revision()) && call_.has_room()) send(about(id));
  }
}

}  // namespace

// The watches outlive the end of the requests.
void serve_watch(Core& core, const CallPointer& call, std::shared_ptr<Message> request) {
  if (!call->session()) call->keep(std::make_shared<WatchStream>(core, *call));
  if (!request || call->is_over()) return;
  static_cast<WatchStream&>(*call->session())
      .take(std::static_pointer_cast<const pb::WatchRequest>(std::move(request)));
}

}  // namespace tidelock::etcd
