#pragma once

#include <filesystem>
#include <optional>

#include "io/service_thread.h"
#include "node/channel.h"
#include "node/status.h"

namespace boost::asio::ssl {
class context;
}

namespace framelock::http {

/// A server's TLS certificate. One that is renewed in the same files is taken up within a second.
class Certificate {
 public:
  /// Throws if the files cannot be used. `host` is the name or IP address by which clients call, if known.
  Certificate(std::filesystem::path chain, std::filesystem::path private_key, std::string host = "");
  ~Certificate() { thread_.stop(); }

  // Any thread may call these.
  std::shared_ptr<boost::asio::ssl::context> context() const { return loaded_.get()->context; }
  void report(std::time_t now, const std::string& node, Status& status) const;

 private:
  struct Life {
    std::time_t begins = 0;
    std::time_t ends = 0;
  };
  struct Loaded {
    std::shared_ptr<boost::asio::ssl::context> context;
    std::vector<Life> lives;  ///< Its own, and then those of its chain.
  };
  using FileTimes = std::pair<std::filesystem::file_time_type, std::filesystem::file_time_type>;

  void load_if_changed();
  /// Throws if clients would take the certificate in use, and not the next.
  void check_renewal(const Loaded& next) const;

  std::filesystem::path chain_;
  std::filesystem::path private_key_;
  std::string host_;
  std::optional<FileTimes> loaded_times_;
  Latest<Loaded> loaded_;
  Latest<std::string> refusal_;  ///< Of files that have changed since.
  int failed_looks_ = 0;         ///< In a row.
  ServiceThread thread_;
};

/// False only if the file can be read, and its certificate does not name that host name or IP address.
bool may_be_for(const std::filesystem::path& certificate, const std::string& host);

}  // namespace framelock::http
