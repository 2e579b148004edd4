#include "nmos/patch_bay.h"

#include <fmt/core.h>

#include "nmos/rules.h"

namespace framelock::nmos {
namespace {

using Mode = Activation::Mode;

constexpr int kRecordFormat = 1;

std::string format_and_rate(const Stream& stream) {
  return fmt::format("{} at {}", text_of(stream.format), stream.rate.to_string());
}

/// What is left of a recorded connection: the legs that the show file still has as it had them then.
std::optional<Connection> read_entry(const Stream& stream, const Json& entry) {
  const auto in_file = entry.at("in_file").get<std::vector<std::string>>();
  Json active = entry.at("active");
  Json legs = to_json(stream, as_in_file(stream))["transport_params"];
  bool has_leg = false;
  for (std::size_t leg = 0; leg < legs.size(); ++leg) {
    const auto same = std::ranges::find(in_file, stream.in_file[leg]);
    if (same == in_file.end()) continue;
    legs[leg] = active.at("transport_params").at(same - in_file.begin());
    has_leg = true;
  }
  if (!has_leg) return std::nullopt;
  active["transport_params"] = legs;
  if (entry.at("format") != format_and_rate(stream)) active["transport_file"]["data"] = nullptr;
  Connection connection = resolve(stream, active);
  connection.activation = Activation::read(active.at("activation"), {});
  connection.activation.time = ShowTime(read_time(active["activation"].at("activation_time")));
  connection.gave_way = entry.value("gave_way", "");
  return connection;
}

}  // namespace

PatchBay::PatchBay(ShowPtr show, Id self, Machine machine, Save save)
    : self_(self), save_(std::move(save)), saved_(record_of({})) {
  reload(std::move(show), std::move(machine));
}

/// By way of the record, so that a reload and a restart end alike.
void PatchBay::reload(ShowPtr show, Machine machine) {
  const std::string before = record();
  file_ = std::move(show);
  machine_ = std::move(machine);
  for (const Stream& old : std::exchange(streams_, streams_of(*file_, self_, machine_))) {
    const auto stream = std::ranges::find(streams_, old.key, &Stream::key);
    if (stream != streams_.end() && stream->in_file == old.in_file && stream->legs == old.legs &&
        stream->format == old.format)
      continue;
    const bool was_scheduled = staged_.contains(old.key) && staged_[old.key].activation.is_scheduled();
    staged_.erase(old.key);
    troubles_.erase(old.key);
    if (was_scheduled)
      troubles_[old.key] = "its scheduled activation was dropped, since the stream has changed";
  }
  active_.clear();
  take_up(before);
  settle();
}

void PatchBay::restore(const std::string& record) {
  take_up(record);
  saved_ = record;
  settle();
}

void PatchBay::follow(std::string_view twins_record) {
  const std::vector<std::string> keys = take_up(twins_record);
  for (const std::string& key : keys) {
    troubles_.erase(key);
    if (staged_.contains(key) && !staged_[key].activation.is_scheduled()) staged_.erase(key);
  }
  if (!keys.empty()) settle();
}

std::vector<std::string> PatchBay::take_up(std::string_view record) {
  const Json json = parse_json(record);
  if (!json.is_object() || json.value("format", Json()) != kRecordFormat || !json.contains("streams"))
    throw Refusal("it is not a record of connections that this version can read");
  Connections newer;
  for (const Stream& stream : streams_) {
    if (!json["streams"].contains(stream.key)) continue;
    try {
      const std::optional<Connection> connection = read_entry(stream, json["streams"][stream.key]);
      if (connection && connection->activation.time > active(stream).activation.time)
        newer[stream.key] = *connection;
    } catch (const std::exception& error) {
      throw Refusal(fmt::format("its entry for {} is damaged: {}", stream.name, error.what()));
    }
  }
  std::vector<std::string> keys;
  for (auto& [key, connection] : newer) active_[keys.emplace_back(key)] = std::move(connection);
  return keys;
}

/// The file's streams keep the rules among themselves, so this ends once enough connections have given way.
void PatchBay::settle() {
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    const auto conflicts = conflicts_in(active_);
    for (const Stream& stream : streams_) {
      Connection* const connection = lookup(active_, stream.key);
      if (connection == nullptr || !conflicts.contains(stream.key)) continue;
      if (!connection->is_enabled && connection->legs == stream.legs) continue;
      *connection = {.is_enabled = false,
                     .legs = stream.legs,
                     .activation = connection->activation,
                     .gave_way = conflicts.at(stream.key)};
      staged_.erase(stream.key);
      has_changed = true;
      break;
    }
  }
  connect();
  try {
    if (const std::string text = record(); text != saved_) {
      save_(text);
      saved_ = text;
    }
    save_error_.clear();
  } catch (const std::runtime_error& error) {
    save_error_ = error.what();
  }
}

void PatchBay::connect() {
  connected_ = std::make_shared<const Show>(with_connections(*file_, self_, machine_, streams_, active_));
}

std::string PatchBay::record_of(const Connections& connections) const {
  Json entries = Json::object();
  for (const Stream& stream : streams_) {
    if (const Connection* connection = lookup(connections, stream.key))
      entries[stream.key] = {{"name", stream.name},
                             {"format", format_and_rate(stream)},
                             {"in_file", stream.in_file},
                             {"gave_way", connection->gave_way},
                             {"active", to_json(stream, *connection)}};
  }
  return Json{{"format", kRecordFormat}, {"streams", entries}}.dump(1);
}

PatchBay::Staged PatchBay::stage(const Stream& stream, const Json& body, const Batch& earlier,
                                 ShowTime now) const {
  if (earlier.contains(stream.key)) throw Refusal("the request names this stream twice");
  Staged next{patched(stream, machine_, staged(stream), body)};
  const bool has_activation = body.contains("activation");
  if (has_activation) next.activation = Activation::read(body["activation"], now);
  const Staged* const before = lookup(staged_, stream.key);
  const bool cancels = has_activation && next.activation.mode == Mode::kNone;
  if (before != nullptr && before->activation.is_scheduled() && !cancels)
    throw Refusal("an activation is scheduled; cancel it first, with a mode of null", 423);
  if (next.activation.mode == Mode::kImmediate) next.activation.time = activation_time(stream.key, now);
  return next;
}

/// Twins keep the later of two connections, whatever their clocks say.
ShowTime PatchBay::activation_time(const std::string& key, ShowTime now) const {
  const Connection* const before = lookup(active_, key);
  return before != nullptr ? std::max(now, before->activation.time + 1ns) : now;
}

std::vector<PatchBay::Answer> PatchBay::patch(const std::vector<Patch>& patches, ShowTime now) {
  poll(now);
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
  for (const auto& [key, next] : batch) {
    if (next.activation.mode == Mode::kNone) staged_[key] = next;
    if (next.activation.mode == Mode::kImmediate) immediate[key] = next;
    if (next.activation.is_scheduled()) scheduled[key] = next;
  }
  Refusals refusals;
  activate(std::move(immediate), refusals);
  judge(scheduled, refusals);
  for (const auto& [key, next] : scheduled) staged_[key] = next;

  for (std::size_t index = 0; index < patches.size(); ++index) {
    if (std::holds_alternative<Refusal>(answers[index])) continue;
    if (const Refusal* refusal = lookup(refusals, stream(patches[index].id).key))
      answers[index].emplace<Refusal>(*refusal);
  }
  return answers;
}

void PatchBay::poll(ShowTime now) {
  Batch due;
  for (auto& [key, staged] : staged_) {
    if (!staged.activation.is_scheduled() || staged.activation.time > now) continue;
    due[key] = staged;
    due[key].activation.time = activation_time(key, now);
    staged.activation = {};
  }
  Refusals refusals;
  activate(std::move(due), refusals);
  for (const auto& [key, refusal] : refusals)
    troubles_[key] = fmt::format("its scheduled activation was not made, since {}", refusal.what());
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
    const Staged* const staged = lookup(batch, stream.key);
    if (staged == nullptr) continue;
    connections[stream.key] = resolve(stream, staged->parameters);
    connections[stream.key].activation = staged->activation;
  }
  return connections;
}

std::map<std::string, std::string> PatchBay::conflicts_in(const Connections& connections) const {
  return find_conflicts(with_connections(*file_, self_, machine_, streams_, connections), self_, streams_);
}

/// A stream that is refused stays where it was, which may be where another of the batch was to go.
void PatchBay::judge(Batch& batch, Refusals& refusals) const {
  for (std::size_t refused = 1; !batch.empty() && std::exchange(refused, 0) > 0;) {
    for (const auto& [key, cause] : conflicts_in(with(batch))) {
      if (batch.erase(key) == 0) continue;
      refusals.emplace(key, cause);
      ++refused;
    }
  }
}

void PatchBay::activate(Batch batch, Refusals& refusals) {
  judge(batch, refusals);
  if (batch.empty()) return;
  Connections next = with(batch);
  std::string text = record_of(next);
  try {
    save_(text);
  } catch (const std::runtime_error& error) {
    for (const auto& entry : batch) refusals.try_emplace(entry.first, error.what(), 500);
    return;
  }
  saved_ = std::move(text);
  save_error_.clear();
  active_ = std::move(next);
  for (const auto& [key, staged] : batch) {
    staged_[key] = {staged.parameters};
    troubles_.erase(key);
  }
  connect();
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
    if (const std::string cause = active(stream).gave_way; !cause.empty()) {
      alarm("it has been switched off, since " + cause);
    } else if (const std::string* trouble = lookup(troubles_, stream.key)) {
      alarm(*trouble);
    }
  }
  if (!save_error_.empty()) status.alarm("nmos_store", node().name, save_error_);
}

}  // namespace framelock::nmos
