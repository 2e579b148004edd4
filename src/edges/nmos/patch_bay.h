// What is staged, scheduled and active on all of a node's streams (IS-05). It has no socket, clock or disk.
#pragma once

#include "nmos/ended_legs.h"
#include "nmos/record.h"
#include "nmos/refusal.h"
#include "node/status.h"
#include "show/sent_stream.h"

namespace framelock::nmos {

/// What is known of the show's other receivers.
struct Elsewhere {
  std::vector<SentStream> sent;
  std::vector<Id> silent;
};

class PatchBay {
 public:
  /// Given the new `record`, before anything takes effect. If it throws, an activation is refused.
  using Save = std::function<void(const std::string& record)>;

  PatchBay(ShowPtr show, Id self, Machine machine, Save save);

  /// A connection stays, unless the file has edited that very leg, or now needs its address.
  void reload(ShowPtr show, Machine machine);
  // Each of these takes every entry that is whole, and then throws a Refusal if the record was damaged.
  /// Nothing is saved over a damaged one until the next change.
  void restore(const std::string& record);
  /// Of two connections of one stream, the later stays, unless either twin has called it off.
  /// Returns whether that changed anything.
  bool follow(std::string_view twins_record, ShowTime now = {});
  /// Of every connection that a control system has made or scheduled. A twin is given it with `now`.
  std::string record(std::optional<ShowTime> now = {}) const {
    return record_of(active_, staged_, called_off_).text(now);
  }
  /// Saves the record, if it has changed. A failure is reported.
  void save();
  /// Whether the last save failed, and so is to be tried again.
  bool is_unsaved() const { return !save_error_.empty(); }

  /// What this receiver and its twin send, or are scheduled to.
  std::vector<SentStream> sent() const;
  /// Whether none of those receivers can have any of these addresses, whatever it would say.
  bool surely_owns(std::span<const SentStream> wanted, std::span<const Id> others) const;
  /// Whether a control system has made or scheduled any connection.
  bool has_connections() const { return !active_.empty() || due(); }
  /// Takes what other receivers have `sent`. They have an address of this one's only if a disk has lost a
  /// connection, or an earlier release granted it twice. The earlier connection then gives way, and a
  /// scheduled activation is not made at an address that is in use.
  void hear(std::span<const SentStream> elsewhere);
  /// A copy that saves nothing, on which requests can be tried.
  PatchBay trial() const;

  struct Patch {
    std::string id;
    Json body;
  };
  /// What /staged answers.
  using Answer = std::variant<Json, Refusal>;
  /// Their activations are judged together, so two streams can swap addresses. `elsewhere` is what
  /// the other receivers have said. An address that a silent one may have is refused.
  std::vector<Answer> patch(const std::vector<Patch>& patches, ShowTime now, const Elsewhere& elsewhere = {});
  /// Makes the scheduled activations that are due, in the order of their times.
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
    ShowTime order;         ///< As a Connection's.

    Connection connection(const Stream& stream) const;
  };
  /// By Stream::key.
  using Batch = std::map<std::string, Staged>;
  using CalledOffs = std::map<std::string, CalledOff>;
  using Refusals = std::map<std::string, Refusal>;

  Staged stage(const Stream& stream, const Json& body, const Batch& earlier, ShowTime now) const;
  bool is_scheduled(const std::string& key) const;
  ShowTime last_order(const Stream& stream) const;
  Connections with(const Batch& batch) const;
  std::map<std::string, std::string> conflicts_in(const Connections& connections,
                                                  std::span<const SentStream> elsewhere = {}) const;
  /// Takes out of the batch, and into `refusals`, what would break a rule.
  void judge(Batch& batch, Refusals& refusals, std::span<const SentStream> elsewhere = {}) const;
  /// Likewise, and what would send where a silent receiver may.
  void judge_request(Batch& batch, Refusals& refusals, const Elsewhere& elsewhere,
                     std::span<const SentStream> held) const;
  /// What it has `sent`, and its addresses in the show file.
  std::vector<SentStream> held() const;
  void activate(const Batch& batch, Refusals& refusals);
  /// Those of the batch that are not scheduled cancel what was.
  void schedule(const Batch& batch, Refusals& refusals);
  /// Saves these, and then takes them. If it cannot, the batch is refused.
  bool commit(const Connections& active, Batch staged, CalledOffs called_off, const Batch& batch,
              Refusals& refusals);
  /// Returns the keys of the streams of which it had later news. A scheduled time is put off by `lag`.
  /// `ended` is for a twin's record.
  std::vector<std::string> take_up(Record& record, Duration lag = {}, const EndedLegs& ended = {});
  /// Of a record of this node's own, from before the present show file.
  void note_ended_legs(const Record& before);
  Id twin() const { return file_->nodes.at(self_).twin; }
  /// The scheduled activations of that stream that this node or its twin has not made.
  CalledOff unmade(const Stream& stream, Record& told) const;
  /// Of the activations that are made in `merged`, but were not by both twins, calls off the first that
  /// breaks a rule there.
  bool refuse_one_of(const PatchBay& merged, Record& told);
  void give_way(const Stream& stream, const std::string& cause, std::span<const SentStream> elsewhere = {});
  /// Gives way, if any of `in_use_elsewhere_` is later and in its way.
  bool yield(const Stream& stream);
  /// Those with the earliest time are judged together.
  void make_first_due(ShowTime now);
  void note_failed_save(const std::runtime_error& error);
  void settle();
  void connect();
  Record record_of(const Connections& active, const Batch& staged, const CalledOffs& called_off) const;
  /// What a stream would go back to, if `next` were its active connection and were called off.
  const Connection* replaced_by(const std::string& key, const Connection& next) const;
  void set_active(const std::string& key, const Connection& next);

  ShowPtr file_;
  Id self_;
  Machine machine_;
  Save save_;
  std::vector<Stream> streams_;
  Batch staged_;  ///< Without an entry, what is active is staged.
  Connections active_;
  /// What each stream had before its last activation, in case that was scheduled and is called off.
  Connections replaced_;
  std::vector<SentStream> in_use_elsewhere_;  ///< As last heard.
  CalledOffs called_off_;                     ///< It has every stream.
  EndedLegs ended_;
  ShowPtr connected_;
  std::string saved_;
  std::string save_error_;
  /// By Stream::key: why a scheduled activation was not made, until its next activation.
  std::map<std::string, std::string> troubles_;
};

}  // namespace framelock::nmos
