#include "desk/api/files.h"

#include <filesystem>

namespace framelock {

std::optional<http::Response> built_in_file(const std::string& path) {
  static const std::map<std::string, std::string> types{{".html", "text/html"},
                                                        {".css", "text/css"},
                                                        {".js", "text/javascript"},
                                                        {".json", "application/json"},
                                                        {".svg", "image/svg+xml"}};
  const auto file = embedded_files().find(path == "/" ? "/index.html" : std::string_view(path));
  if (file == embedded_files().end()) return std::nullopt;
  const std::string& type = types.at(std::filesystem::path(file->first).extension());
  return http::Response{200, {{"content-type", type + "; charset=utf-8"}}, std::string(file->second)};
}

}  // namespace framelock
