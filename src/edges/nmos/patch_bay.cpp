#include "nmos/patch_bay.h"

#include <fmt/core.h>

#include "nmos/rules.h"
#include "show/changes/provisional.h"

namespace framelock::nmos {
namespace {

using Mode = Activation::Mode;

using Part = Record::Part;

// What becomes of a scheduled activation is ordered a few steps after its request, and before any next
// request. So it is never later news than a connection that a twin has made since.

/// It leaves room for Connection::note_loss.
constexpr Duration kStep = 16ns;
constexpr std::int64_t kMostSecondsLate = 100'000;
constexpr Duration kToCancel = (2 * kMostSecondsLate + 3) * kStep;
constexpr Duration kToNextRequest = kToCancel + kStep;

/// Each twin judges by what it knows, and one that is late has been away. So the prompter verdict stands, and
/// within a second the one that went on air. PatchBay::follow judges that one again, by what both know.
Duration to_verdict(Duration late, bool is_made) {
  return (2 * (kMostSecondsLate - std::min<std::int64_t>(late / 1s, kMostSecondsLate)) + (is_made ? 2 : 1)) *
         kStep;
}

/// Where the span starts that calls off a request. A twin's copy of the request may have noted a loss.
ShowTime start_of(ShowTime request) { return request - kStep; }
ShowTime cancel_of(ShowTime start) { return start + kStep + kToCancel; }

std::string not_made(std::string_view cause) {
  return fmt::format("its scheduled activation was not made, since {}", cause);
}

/// Of two with one order, either will do if both twins choose the same.
bool outranks(const Stream& stream, const Connection& one, const Connection& other) {
  const auto words = [&](Connection connection) {
    connection.activation = {};
    return to_json(stream, connection).dump();
  };
  return one.order != other.order ? one.order > other.order : words(one) > words(other);
}

}  // namespace

PatchBay::PatchBay(ShowPtr show, Id self, Machine machine, Save save)
    : self_(self), save_(std::move(save)), saved_(Record().text()) {
  reload(std::move(show), std::move(machine));
}

/// By way of the record, so that a reload and a restart end alike.
void PatchBay::reload(ShowPtr show, Machine machine) {
  Record before = file_ ? record_of(active_, staged_, called_off_) : Record();
  file_ = std::move(show);
  machine_ = std::move(machine);
  std::vector<std::string> were_scheduled;
  for (const Stream& old : std::exchange(streams_, streams_of(*file_, self_, machine_))) {
    const auto stream = std::ranges::find(streams_, old.key, &Stream::key);
    if (stream != streams_.end() && stream->in_file == old.in_file && stream->legs == old.legs &&
        stream->format == old.format)
      continue;
    if (is_scheduled(old.key)) were_scheduled.push_back(old.key);
    staged_.erase(old.key);
    troubles_.erase(old.key);
  }
  active_.clear();
  replaced_.clear();
  called_off_.clear();
  note_ended_legs(before);
  take_up(before);
  for (const std::string& key : were_scheduled) {
    if (!is_scheduled(key))
      troubles_[key] = "its scheduled activation was dropped, since the stream has changed";
  }
  settle();
  if (!is_provisional(*file_)) save();
}

void PatchBay::restore(const std::string& record) {
  Record saved(record);
  ended_.restore(saved);
  note_ended_legs(saved);
  take_up(saved);
  settle();
  if (!saved.damage().empty()) throw Refusal(saved.damage());
  saved_ = record;
  if (!is_provisional(*file_)) save();
}

bool PatchBay::follow(std::string_view twins_record, ShowTime now) {
  Record told(twins_record);
  PatchBay own = *this;
  PatchBay next = own;
  const Duration lag = now - told.written_at().value_or(now);
  std::vector<std::string> keys = next.take_up(told, lag, ended_);
  while (own.refuse_one_of(next, told)) keys = (next = own).take_up(told, lag, ended_);
  for (const std::string& key : keys) {
    const bool is_refused_now = own.called_off_.at(key) != called_off_.at(key);
    if (!is_refused_now) next.troubles_.erase(key);
    if (!next.is_scheduled(key)) next.staged_.erase(key);
  }
  if (!keys.empty()) next.settle();
  // A connection that gave way here is offered for as long as the twin has it, and mostly gives way again.
  const bool is_news = (!keys.empty() || next.called_off_ != called_off_) && next.record() != record();
  if (is_news) {
    *this = std::move(next);
    save();
  }
  if (!told.damage().empty()) throw Refusal(told.damage());
  return is_news;
}

void PatchBay::note_ended_legs(const Record& before) {
  // A file that is older than the record has ended nothing.
  if (twin() == Id{} || is_provisional(*file_) || file_->version < before.version()) return;
  LegOrders legs = before.legs_lacking_in(streams_);
  // The twin's copy of a connection may have a slightly later order.
  for (auto& [leg, order] : legs) order += kToCancel;
  ended_.add(twin(), legs);
}

std::vector<std::string> PatchBay::take_up(Record& record, Duration lag, const EndedLegs& ended) {
  std::vector<std::string> keys;
  for (const Stream& stream : streams_) {
    CalledOff& called_off = called_off_[stream.key];
    called_off.add(record.called_off(stream));
    std::optional<Connection> next = record.find(stream, Part::kScheduled);
    if (next && ended.covers(twin(), stream, *next)) {
      called_off.add(start_of(next->order), cancel_of(start_of(next->order)));
    } else if (next) {
      ended.overrule(twin(), stream, *next);
    }
    const auto is_void = [&](const auto& request) {
      return request.activation.is_scheduled() && called_off.covers(request.order);
    };
    while (is_void(active(stream))) {
      active_.erase(keys.emplace_back(stream.key));
      active_.insert(replaced_.extract(stream.key));
    }
    if (is_scheduled(stream.key) && is_void(staged_[stream.key]))
      staged_.erase(keys.emplace_back(stream.key));
    for (const Part part : {Part::kReplaced, Part::kActive}) {
      auto made = record.find(stream, part);
      if (!made || is_void(*made)) continue;
      ended.overrule(twin(), stream, *made);
      if (Connection* const own = lookup(active_, stream.key); own != nullptr && part == Part::kActive) {
        const Connection before = *own;
        if (own->complete_from(*made)) keys.push_back(stream.key);
        made->complete_from(before);
      }
      if (!outranks(stream, *made, active(stream))) continue;
      if (is_scheduled(stream.key) && staged_[stream.key].order < made->order) staged_.erase(stream.key);
      set_active(keys.emplace_back(stream.key), *made);
    }
    if (next && !is_void(*next) && next->order > last_order(stream)) {
      next->activation.time = std::max(next->activation.time + lag, ShowTime());
      staged_[keys.emplace_back(stream.key)] = {to_json(stream, *next), next->activation, next->order};
    }
    called_off.forget_before(active(stream).order);
  }
  return keys;
}

const Connection* PatchBay::replaced_by(const std::string& key, const Connection& next) const {
  if (!next.activation.is_scheduled()) return nullptr;
  const Connection* const present = lookup(active_, key);
  // Twins' copies of one activation differ a little in their orders.
  const bool is_same = present != nullptr && present->activation.is_scheduled() &&
                       next.order < present->order + kToNextRequest;
  return is_same ? lookup(replaced_, key) : present;
}

void PatchBay::set_active(const std::string& key, const Connection& next) {
  if (const Connection* const replaced = replaced_by(key, next)) {
    replaced_[key] = Connection(*replaced);
  } else {
    replaced_.erase(key);
  }
  active_[key] = next;
}

CalledOff PatchBay::unmade(const Stream& stream, Record& told) const {
  CalledOff unmade = told.called_off(stream);
  unmade.add(called_off_.at(stream.key));
  const auto add = [&](ShowTime request) { unmade.add(start_of(request), request); };
  if (is_scheduled(stream.key)) add(staged_.at(stream.key).order);
  if (const auto scheduled = told.find(stream, Part::kScheduled)) add(scheduled->order);
  return unmade;
}

/// The twin that made it had not heard that its address was taken. The stream goes back to where the other
/// has it, and so need not be switched off.
bool PatchBay::refuse_one_of(const PatchBay& merged, Record& told) {
  std::multimap<ShowTime, std::string> disputed;  // By the start of its span.
  for (const Stream& stream : streams_) {
    const Connection* const made = lookup(merged.active_, stream.key);
    if (made == nullptr || !made->activation.is_scheduled()) continue;
    const std::optional<ShowTime> start = unmade(stream, told).start_before(made->order);
    if (start && made->order <= cancel_of(*start)) disputed.emplace(*start, stream.key);
  }
  if (disputed.empty()) return false;
  const auto conflicts = merged.conflicts_in(merged.active_);
  for (const auto& [start, key] : disputed) {
    if (!conflicts.contains(key)) continue;
    const CalledOff before = called_off_.at(key);
    called_off_.at(key).add(start, cancel_of(start));
    troubles_[key] = not_made(conflicts.at(key));
    return called_off_.at(key) != before;
  }
  return false;
}

/// The file's streams keep the rules among themselves, so this ends once enough connections have given way.
void PatchBay::settle() {
  for (;;) {
    const auto conflicts = conflicts_in(active_);
    const Stream* oldest = nullptr;
    for (const Stream& stream : streams_) {
      const Connection* const connection = lookup(active_, stream.key);
      if (connection == nullptr || !conflicts.contains(stream.key)) continue;
      if (!connection->is_enabled && connection->legs == stream.legs) continue;
      if (oldest == nullptr || connection->order < active_.at(oldest->key).order) oldest = &stream;
    }
    if (oldest == nullptr) break;
    give_way(*oldest, conflicts.at(oldest->key));
  }
  connect();
}

void PatchBay::hear(std::span<const SentStream> elsewhere) {
  in_use_elsewhere_.clear();
  std::ranges::copy_if(elsewhere, std::back_inserter(in_use_elsewhere_),
                       [](const SentStream& sent) { return sent.order.has_value(); });
  if (in_use_elsewhere_.empty()) return;
  const auto clashes = conflicts_in(active_, in_use_elsewhere_);
  bool has_yielded = false;
  for (const Stream& stream : streams_) {
    while (clashes.contains(stream.key) && yield(stream)) has_yielded = true;
  }
  if (!has_yielded) return;
  settle();
  save();
}

bool PatchBay::yield(const Stream& stream) {
  const Connection own = active(stream);
  if (!active_.contains(stream.key) || !own.is_enabled) return false;
  const auto conflict_with = [&](const std::vector<SentStream>& others) -> std::optional<std::string> {
    const auto conflicts = conflicts_in(active_, others);
    return conflicts.contains(stream.key) ? std::optional(conflicts.at(stream.key)) : std::nullopt;
  };
  std::vector<SentStream> later = in_use_elsewhere_;
  std::erase_if(later, [&](const SentStream& sent) { return sent.order <= own.order; });
  const std::optional<std::string> cause = conflict_with(later);
  if (!cause) return false;

  std::vector<SentStream> there_first = later;
  std::erase_if(there_first, [&](const SentStream& sent) { return sent.order > own.activation.time; });
  if (own.activation.is_scheduled() && conflict_with(there_first)) {
    // It would have been refused at its time, had this node heard. So the stream goes back to where it was.
    called_off_.at(stream.key).add(own.order - kToCancel, own.order + kToCancel);
    Record nothing_new;
    take_up(nothing_new);
    if (!is_scheduled(stream.key)) staged_.erase(stream.key);
    troubles_[stream.key] = not_made(*cause);
  } else {
    give_way(stream, *cause, later);
    // This is no loss to one twin's show file, so the other's whole copy must not bring it back.
    active_.at(stream.key).order = own.order + 1ns;
  }
  return true;
}

PatchBay PatchBay::trial() const {
  PatchBay copy = *this;
  copy.save_ = [](const std::string& /*record*/) {};
  return copy;
}

/// One leg is enough, if the other can then stay. One that is as the file has it was not connected, so it
/// goes first.
void PatchBay::give_way(const Stream& stream, const std::string& cause,
                        std::span<const SentStream> elsewhere) {
  if (!is_scheduled(stream.key)) staged_.erase(stream.key);
  Connection& connection = active_.at(stream.key);
  connection.gave_way = cause;
  connection.note_loss();
  if (connection.legs.size() == 2 && connection.is_on(0) && connection.is_on(1)) {
    const std::size_t first = connection.legs[0] == stream.legs[0] ? 0 : 1;
    for (const std::size_t leg : {first, 1 - first}) {
      connection.legs[leg].is_enabled = false;
      if (!conflicts_in(active_, elsewhere).contains(stream.key)) return;
      connection.legs[leg].is_enabled = true;
    }
  }
  connection = {.is_enabled = false,
                .legs = stream.legs,
                .activation = connection.activation,
                .order = connection.order,
                .gave_way = cause};
}

void PatchBay::save() {
  try {
    if (const std::string text = record(); text != saved_) {
      save_(text);
      saved_ = text;
    }
    save_error_.clear();
  } catch (const std::runtime_error& error) {
    note_failed_save(error);
  }
}

/// The file may now hold either text, so the next save must not be skipped.
void PatchBay::note_failed_save(const std::runtime_error& error) {
  saved_.clear();
  save_error_ = error.what();
}

void PatchBay::connect() {
  connected_ = std::make_shared<const Show>(with_connections(*file_, self_, machine_, streams_, active_));
}

Record PatchBay::record_of(const Connections& active, const Batch& staged,
                           const CalledOffs& called_off) const {
  Record record;
  for (const Stream& stream : streams_) {
    if (const Connection* connection = lookup(active, stream.key)) {
      record.add(stream, Part::kActive, *connection);
      if (const Connection* replaced = replaced_by(stream.key, *connection))
        record.add(stream, Part::kReplaced, *replaced);
    }
    if (const Staged* next = lookup(staged, stream.key); next != nullptr && next->activation.is_scheduled())
      record.add(stream, Part::kScheduled, next->connection(stream));
    record.add(stream, called_off.at(stream.key));
  }
  if (twin() != Id{}) record.add(ended_.orders(), file_->version);
  if (file_->nodes.at(self_).role == Role::kVenue) record.add_gateways(*file_);
  return record;
}

std::vector<SentStream> PatchBay::sent() const {
  Batch scheduled = staged_;
  std::erase_if(scheduled, [](const auto& entry) { return !entry.second.activation.is_scheduled(); });
  std::vector<SentStream> sent = sent_by(*connected_, self_, streams_, active_);
  if (scheduled.empty()) return sent;
  const Show later = with_connections(*file_, self_, machine_, streams_, with(scheduled));
  std::ranges::copy(sent_by(later, self_, streams_), std::back_inserter(sent));
  return sent;
}

std::vector<SentStream> PatchBay::held() const {
  std::vector<SentStream> held = sent();
  std::ranges::copy(sent_by(*file_, self_, streams_), std::back_inserter(held));
  return held;
}

bool PatchBay::surely_owns(std::span<const SentStream> wanted, std::span<const Id> others) const {
  const std::vector<SentStream> own = held();
  return std::ranges::none_of(
      wanted, [&](const SentStream& sent) { return possible_user(*file_, sent, own, others).has_value(); });
}

Connection PatchBay::Staged::connection(const Stream& stream) const {
  Connection connection = resolve(stream, parameters);
  connection.activation = activation;
  connection.order = order;
  return connection;
}

PatchBay::Staged PatchBay::stage(const Stream& stream, const Json& body, const Batch& earlier,
                                 ShowTime now) const {
  if (earlier.contains(stream.key)) throw Refusal("the request names this stream twice");
  Staged next{patched(stream, machine_, staged(stream), body)};
  const bool has_activation = body.contains("activation");
  if (has_activation) next.activation = Activation::read(body["activation"], now);
  const bool cancels = has_activation && next.activation.mode == Mode::kNone;
  if (is_scheduled(stream.key) && !cancels)
    throw Refusal("an activation is scheduled; cancel it first, with a mode of null", 423);
  if (is_scheduled(stream.key)) next.order = last_order(stream) + kToCancel;
  if (next.activation.mode != Mode::kNone)
    next.order =
        std::max(now, std::max({last_order(stream), called_off_.at(stream.key).last(), ended_.last()}) +
                          kToNextRequest);
  return next;
}

bool PatchBay::is_scheduled(const std::string& key) const {
  const Staged* const staged = lookup(staged_, key);
  return staged != nullptr && staged->activation.is_scheduled();
}

ShowTime PatchBay::last_order(const Stream& stream) const {
  const Staged* const staged = lookup(staged_, stream.key);
  return std::max(active(stream).order, staged != nullptr ? staged->order : ShowTime());
}

std::vector<PatchBay::Answer> PatchBay::patch(const std::vector<Patch>& patches, ShowTime now,
                                              const Elsewhere& elsewhere) {
  poll(now);
  in_use_elsewhere_.clear();  // It may be older than `elsewhere`, by which a booking is about to be accepted.
  std::vector<Answer> answers;
  Batch batch;
  for (const auto& [id, body] : patches) {
    try {
      const Stream& named = stream(id);
      const Staged& next = batch[named.key] = stage(named, body, batch, now);
      Json answer = next.parameters;
      answer["activation"] = next.activation.to_json();
      answers.emplace_back(std::in_place_type<Json>, std::move(answer));
    } catch (const Refusal& refusal) {
      answers.emplace_back(std::in_place_type<Refusal>, refusal);
    }
  }

  Batch immediate;
  Batch scheduled;
  Batch cancels;
  for (const auto& [key, next] : batch) {
    if (next.activation.mode == Mode::kNone) (is_scheduled(key) ? cancels : staged_)[key] = next;
    if (next.activation.mode == Mode::kImmediate) immediate[key] = next;
    if (next.activation.is_scheduled()) scheduled[key] = next;
  }
  Refusals refusals;
  const std::vector<SentStream> own = elsewhere.silent.empty() ? std::vector<SentStream>() : held();
  judge_request(immediate, refusals, elsewhere, own);
  activate(immediate, refusals);
  judge_request(scheduled, refusals, elsewhere, own);
  scheduled.merge(cancels);
  schedule(scheduled, refusals);

  for (std::size_t index = 0; index < patches.size(); ++index) {
    if (std::holds_alternative<Refusal>(answers[index])) continue;
    if (const Refusal* refusal = lookup(refusals, stream(patches[index].id).key))
      answers[index].emplace<Refusal>(*refusal);
  }
  return answers;
}

/// The request is on the disk already, and a start would make it again. So it need not wait for a save.
void PatchBay::poll(ShowTime now) {
  const auto is_due = [&](const PatchBay& bay) { return bay.due().value_or(ShowTime::max()) <= now; };
  if (!is_due(*this)) return;
  PatchBay next = trial();
  while (is_due(next)) next.make_first_due(now);
  next.save_ = save_;
  next.saved_ = saved_;
  *this = std::move(next);
  save();
}

void PatchBay::make_first_due(ShowTime now) {
  const std::optional<ShowTime> first = this->due();
  Batch due;
  Batch unmade;
  for (auto& [key, staged] : staged_) {
    if (!staged.activation.is_scheduled() || staged.activation.time != first) continue;
    due[key] = staged;
    due[key].activation.time = now;
    due[key].order += to_verdict(now - staged.activation.time, true);
    unmade[key] = {staged.parameters, {}, staged.order + to_verdict(now - staged.activation.time, false)};
    staged.activation = {};
  }
  Refusals refusals;
  judge(due, refusals, in_use_elsewhere_);
  activate(due, refusals);
  // A refusal is recorded, or a twin that was down would make it whenever it came back.
  std::erase_if(unmade, [&](const auto& entry) { return !refusals.contains(entry.first); });
  schedule(unmade, refusals);
  for (const auto& [key, refusal] : refusals) troubles_[key] = not_made(refusal.what());
}

std::optional<ShowTime> PatchBay::due() const {
  std::optional<ShowTime> first;
  for (const auto& [key, staged] : staged_) {
    if (staged.activation.is_scheduled())
      first = std::min(first.value_or(ShowTime::max()), staged.activation.time);
  }
  return first;
}

Connections PatchBay::with(const Batch& batch) const {
  Connections connections = active_;
  for (const Stream& stream : streams_) {
    if (const Staged* staged = lookup(batch, stream.key))
      connections[stream.key] = staged->connection(stream);
  }
  return connections;
}

std::map<std::string, std::string> PatchBay::conflicts_in(const Connections& connections,
                                                          std::span<const SentStream> elsewhere) const {
  return find_conflicts(with_connections(*file_, self_, machine_, streams_, connections), self_, streams_,
                        elsewhere);
}

/// A stream that is refused stays where it was, which may be where another of the batch was to go.
void PatchBay::judge(Batch& batch, Refusals& refusals, std::span<const SentStream> elsewhere) const {
  for (std::size_t refused = 1; !batch.empty() && std::exchange(refused, 0) > 0;) {
    for (const auto& [key, cause] : conflicts_in(with(batch), elsewhere)) {
      if (batch.erase(key) == 0) continue;
      refusals.emplace(key, cause);
      ++refused;
    }
  }
}

void PatchBay::judge_request(Batch& batch, Refusals& refusals, const Elsewhere& elsewhere,
                             std::span<const SentStream> held) const {
  judge(batch, refusals, elsewhere.sent);
  if (batch.empty() || elsewhere.silent.empty()) return;
  const Show next = with_connections(*file_, self_, machine_, streams_, with(batch));
  for (const Stream& stream : streams_) {
    for (const SentStream& wanted : sent_by(next, self_, {&stream, 1})) {
      const std::optional<Id> user = possible_user(next, wanted, held, elsewhere.silent);
      if (!user || batch.erase(stream.key) == 0) continue;
      refusals.try_emplace(stream.key,
                           fmt::format("{} does not answer, and may be sending to {}: try again, or add that "
                                       "address to the `nmos.ranges` of {}",
                                       next.name_of(*user), wanted.to.to_string(), node().name),
                           503);
    }
  }
  judge(batch, refusals, elsewhere.sent);
}

void PatchBay::activate(const Batch& batch, Refusals& refusals) {
  if (batch.empty()) return;
  Batch staged = staged_;
  CalledOffs called_off = called_off_;
  for (const auto& [key, next] : batch) {
    staged[key] = {next.parameters};
    called_off.at(key).forget_before(next.order);
  }
  if (!commit(with(batch), std::move(staged), std::move(called_off), batch, refusals)) return;
  for (const auto& [key, next] : batch) troubles_.erase(key);
  connect();
}

/// A cancel leaves the order of what is active alone, since a twin may have a later connection.
void PatchBay::schedule(const Batch& batch, Refusals& refusals) {
  if (batch.empty()) return;
  Batch staged = staged_;
  CalledOffs called_off = called_off_;
  for (const auto& [key, next] : batch) {
    staged[key] = next.activation.is_scheduled() ? next : Staged{next.parameters};
    if (!next.activation.is_scheduled()) called_off.at(key).add(start_of(staged_.at(key).order), next.order);
  }
  commit(active_, std::move(staged), std::move(called_off), batch, refusals);
}

bool PatchBay::commit(const Connections& active, Batch staged, CalledOffs called_off, const Batch& batch,
                      Refusals& refusals) {
  std::string text = record_of(active, staged, called_off).text();
  try {
    save_(text);
  } catch (const std::runtime_error& error) {
    for (const auto& entry : batch) refusals.try_emplace(entry.first, error.what(), 500);
    note_failed_save(error);
    return false;
  }
  saved_ = std::move(text);
  save_error_.clear();
  for (const auto& [key, connection] : active) set_active(key, connection);
  staged_ = std::move(staged);
  called_off_ = std::move(called_off);
  return true;
}

const Stream& PatchBay::stream(const std::string& id) const {
  const auto found = std::ranges::find(streams_, id, &Stream::id);
  if (found == streams_.end()) throw Refusal("this node has no stream with that id", 404);
  return *found;
}

Json PatchBay::staged(const Stream& stream) const {
  const Staged* const staged = lookup(staged_, stream.key);
  Json json = staged != nullptr ? staged->parameters : to_json(stream, active(stream));
  json["activation"] = (staged != nullptr ? staged->activation : Activation()).to_json();
  return json;
}

Connection PatchBay::active(const Stream& stream) const {
  const Connection* const connection = lookup(active_, stream.key);
  return connection != nullptr ? *connection : as_in_file(stream);
}

void PatchBay::report(Status& status) const {
  for (const Stream& stream : streams_) {
    const auto alarm = [&](const std::string& trouble) {
      status.alarm("nmos_connection", stream.name, fmt::format("{}: {}", stream.name, trouble));
    };
    if (const Connection connection = active(stream); !connection.gave_way.empty()) {
      alarm(fmt::format("{} has been switched off, since {}", connection.is_enabled ? "one leg" : "it",
                        connection.gave_way));
    } else if (const std::string* trouble = lookup(troubles_, stream.key)) {
      alarm(*trouble);
    }
  }
  if (!save_error_.empty()) status.alarm("nmos_store", node().name, save_error_);
}

}  // namespace framelock::nmos
