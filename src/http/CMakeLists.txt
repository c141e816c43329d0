find_package(Boost 1.81 CONFIG REQUIRED COMPONENTS url GLOBAL)
find_package(OpenSSL REQUIRED GLOBAL)
pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET GLOBAL libnghttp2)
# Only this library includes Beast and Asio, which are slow to compile. server.h names neither.
tidelock_library(http tidelock_net absl::any_invocable absl::function_ref absl::strings Boost::url
                 OpenSSL::SSL PkgConfig::nghttp2)
