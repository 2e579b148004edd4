#pragma once

#include "desk/api/as_run_api.h"
#include "desk/api/backup_api.h"
#include "desk/api/engineer_api.h"
#include "desk/api/productions_api.h"
#include "desk/api/status_report.h"
#include "desk/api/streams.h"
#include "desk/api/versions_api.h"

namespace framelock {

/// The routes of docs/api.md.
class Api final : public http::Handler {
 public:
  Api(ApiContext& context, Streams& streams, Historian& historian, Node& desk);

  /// Until this is called, requests that need a token wait. A desk that has just started may hold tokens that
  /// were withdrawn while it was down, and lack new ones.
  void open();

  void handle(const http::Request& request, http::Reply reply) override;
  bool knows(const http::Request& request) const override;
  std::size_t body_limit(const http::Request& request) const override;
  void count_refusal(std::string_view cause) override { context_.count_refusal(cause); }

 private:
  struct Call {
    const http::Request& request;
    std::string token_hash;
    const Grant& grant;
    const http::Reply& reply;
  };
  struct Route {
    std::string_view method;
    std::string_view path;
    double cost;  ///< Of the operator's allowance.
    void (Api::*serve)(const Call&);
  };

  void route(const http::Request& request, const http::Reply& reply);
  void post_command(const Call& call);
  void post_start(const Call& call);
  void serve_pages(const Call& call);
  void get_clock(const Call& call);
  void get_show(const Call& call);
  void get_outputs(const Call& call);
  void get_status(const Call& call);
  void gather_status();
  void get_incidents(const Call& call) { engineer_.get_incidents(call.request, call.grant, call.reply); }
  void get_history(const Call& call) { engineer_.get_history(call.request, call.grant, call.reply); }
  void get_version(const Call& call) { versions_.get(call.request, call.grant, call.reply); }
  void post_version(const Call& call) { versions_.post(call.request, call.grant, call.reply); }
  void serve_productions(const Call& call) { productions_.serve(call.request, call.reply); }
  void post_backup(const Call& call) { backups_.post(call.request, call.grant, call.reply); }
  void get_as_run(const Call& call);
  void open_socket(const Call& call);
  /// Makes a large response on the clerk's thread, so that no take waits for it.
  void render(std::function<http::Response()> make, http::Reply reply);

  ApiContext& context_;
  Streams& streams_;
  bool is_open_ = false;
  std::vector<std::pair<http::Request, http::Reply>> waiting_to_open_;
  std::map<StatusQuery, std::vector<http::Reply>> awaiting_status_;
  bool is_gathering_status_ = false;
  AsRunApi as_run_;
  BackupApi backups_;
  EngineerApi engineer_;
  VersionsApi versions_;
  ProductionsApi productions_;
  ServiceThread clerk_;
};

}  // namespace framelock
