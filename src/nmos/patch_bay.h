// What is staged, scheduled and active on all of a node's streams (IS-05). It has no socket, clock or disk.
#pragma once

#include "nmos/connection.h"
#include "nmos/refusal.h"
#include "node/status.h"

namespace framelock::nmos {

class PatchBay {
 public:
  /// Given the new `record`, before anything takes effect. If it throws, an activation is refused.
  using Save = std::function<void(const std::string& record)>;

  PatchBay(ShowPtr show, Id self, Machine machine, Save save);

  /// A connection stays, unless the file has edited that very leg, or now needs its address.
  void reload(ShowPtr show, Machine machine);
  // Each of these throws a Refusal, and changes nothing, if the record is damaged.
  void restore(const std::string& record);
  /// Of two connections of one stream, the later stays.
  void follow(std::string_view twins_record);
  /// Of every connection that a control system has made.
  std::string record() const { return record_of(active_); }

  struct Patch {
    std::string id;
    Json body;
  };
  /// What /staged answers.
  using Answer = std::variant<Json, Refusal>;
  /// Their activations are judged together, so two streams can swap addresses.
  std::vector<Answer> patch(const std::vector<Patch>& patches, ShowTime now);
  /// Makes the scheduled activations that are due.
  void poll(ShowTime now);
  /// When the next one is.
  std::optional<ShowTime> due() const;

  /// With the connections laid over it. It is another one whenever anything active has changed.
  const ShowPtr& show() const { return connected_; }
  const NodeConfig& node() const { return connected_->nodes.at(self_); }
  const Machine& machine() const { return machine_; }
  const std::vector<Stream>& streams() const { return streams_; }
  /// Throws a Refusal if there is none.
  const Stream& stream(const std::string& id) const;
  Json staged(const Stream& stream) const;
  Connection active(const Stream& stream) const;
  void report(Status& status) const;

 private:
  struct Staged {
    Json parameters;
    Activation activation;  ///< While it is scheduled, nothing else may be staged.
  };
  /// By Stream::key.
  using Batch = std::map<std::string, Staged>;
  using Refusals = std::map<std::string, Refusal>;

  Staged stage(const Stream& stream, const Json& body, const Batch& earlier, ShowTime now) const;
  ShowTime activation_time(const std::string& key, ShowTime now) const;
  Connections with(const Batch& batch) const;
  std::map<std::string, std::string> conflicts_in(const Connections& connections) const;
  /// Takes out of the batch, and into `refusals`, what would break a rule.
  void judge(Batch& batch, Refusals& refusals) const;
  void activate(Batch batch, Refusals& refusals);
  /// Returns the keys of the connections that were newer there.
  std::vector<std::string> take_up(std::string_view record);
  void settle();
  void connect();
  std::string record_of(const Connections& connections) const;

  ShowPtr file_;
  Id self_;
  Machine machine_;
  Save save_;
  std::vector<Stream> streams_;
  Batch staged_;  ///< Without an entry, what is active is staged.
  Connections active_;
  ShowPtr connected_;
  std::string saved_;
  std::string save_error_;
  /// By Stream::key: why a scheduled activation was not made, until its next activation.
  std::map<std::string, std::string> troubles_;
};

}  // namespace framelock::nmos
