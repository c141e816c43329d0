#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "etcd/errors.h"
#include "http/message.h"

namespace tidelock::etcd {

[[nodiscard]] http::Response json_error(const Status& status);

// A call over HTTP/1.1, framed as etcd's gateway frames it. The body has all of its requests.
class JsonRpc final : public http::Rpc, public std::enable_shared_from_this<JsonRpc> {
 public:
  using Closed = std::function<void(const std::shared_ptr<JsonRpc>&)>;

  JsonRpc(std::shared_ptr<http::Exchange> exchange, bool streams, Closed on_closed)
      : exchange_(std::move(exchange)), streams_(streams), on_closed_(std::move(on_closed)) {}

  void start(std::shared_ptr<Listener> listener);
  // Call it now and then. It spares a call at first, since a client may close only its sending
  // side.
  void close_if_hung_up();

  void send(ByteView message) override;
  void finish(Status status) override;

 private:
  void write_next();
  void close();

  std::shared_ptr<http::Exchange> exchange_;  // Null once it is closed.
  bool streams_;
  Closed on_closed_;
  std::shared_ptr<Listener> listener_;
  std::deque<std::string> unsent_;
  std::optional<std::string> last_;  // Once a stream is finished.
  bool has_begun_ = false;
  bool is_writing_ = false;
  bool is_new_ = true;
};

}  // namespace tidelock::etcd
