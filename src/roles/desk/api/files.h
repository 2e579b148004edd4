#pragma once

#include <optional>

#include "io/http.h"

namespace framelock {

/// The console's files and the API's description, which are built into the program. They hold nothing of
/// any show, so they need no token.
std::optional<http::Response> built_in_file(const std::string& path);

/// By path. The build writes it (cmake/embed.cmake).
const std::map<std::string_view, std::string_view>& embedded_files();

}  // namespace framelock
