#pragma once

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <span>

#include "io/http_client.h"
#include "show/show.h"
#include "wire/bytes.h"

namespace framelock {

/// The show in that file or, if it cannot be read, the newest version that a node started on it has saved.
ShowPtr show_in_use(const std::string& file);

/// How a command finds a desk and its user's token: from its flags, the environment, or the show file.
class DeskClient {
 public:
  explicit DeskClient(CLI::App& command);

  /// These throw the desk's own error, unless the status is 2xx.
  http::Response get(const std::string& target, const http::TakePart& take_part = {}) const {
    return call({.target = target}, take_part);
  }
  nlohmann::json post(const std::string& target, const nlohmann::json& body) const;
  /// For a change to a production, which may wait for others.
  nlohmann::json send(http::Request request) const;
  /// For a large body, whose answer may be slow.
  nlohmann::json post_bytes(const std::string& target, Bytes body) const;
  /// Likewise, for an answer that is bytes too.
  Buffer exchange(const std::string& target, Bytes body) const;
  /// Adds the frame of this moment as `pressed_frame`, so that the command ages wherever it is held up.
  /// If it has left and no answer comes, that is the answer `unknown`.
  nlohmann::json post_dated(const std::string& target, nlohmann::json body) const;

  /// Where that desk is, by its name in the show or its URL, and the token for it. `--desk` comes first.
  std::pair<http::Remote, std::string> access(const std::string& desk = "") const;
  void use_show_file(std::string file) {
    show_file_ = std::move(file);
    show_ = nullptr;
  }
  /// Goes by `show_in_use`.
  void allow_broken_file() { may_be_broken_ = true; }
  const std::string& show_file() const { return show_file_; }

 private:
  http::Response call(http::Request request, const http::TakePart& take_part = {},
                      const http::FollowUp& follow_up = {}, Duration further_patience = {}) const;

  std::string show_file_;
  bool may_be_broken_ = false;
  mutable ShowPtr show_;  ///< Once it has been needed.
  std::string desk_;
  std::string token_file_;
  std::string authority_;
};

std::string percent_encoded(const std::string& text);
/// The options that were given, as the parameters of a request.
std::string query_of(std::span<CLI::Option* const> options);
/// The `timecode` of an answer or a cut, with its zone, and its date if that is not today's.
std::string describe_time(const nlohmann::json& moment);

/// Adds --show, which the environment or the working folder may stand in for.
void add_show_option(CLI::App& command, std::string& show_file);

}  // namespace framelock
