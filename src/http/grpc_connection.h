#pragma once

#include <memory>

#include "http/connection.h"

namespace tidelock::http {

// Serves gRPC over HTTP/2. `received` is all that has been read from `transport` so far.
void serve_grpc(std::shared_ptr<Transport> transport, Bytes host, ByteView received,
                Surroundings around);

}  // namespace tidelock::http
