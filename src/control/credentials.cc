#include "control/credentials.h"

#include <fcntl.h>

#include <algorithm>
#include <asio/ssl.hpp>
#include <atomic>
#include <mutex>
#include <set>

#include "base/error.h"
#include "base/fork_guard.h"
#include "base/guarded.h"
#include "base/hash.h"
#include "base/log.h"
#include "base/printable.h"
#include "control/certificate_facts.h"
#include "control/refusals_version.h"
#include "net/peer_name.h"

namespace seamgrid {
namespace {

Path readable(Path path) {
  try {
    open_file(path, O_RDONLY);
  } catch (const Error& error) {
    throw Error("{}; `seamgrid credentials` makes a cluster's certificates", error.what());
  }
  if (const int64_t expiry = read_certificate(path).expiry(); std::time(nullptr) >= expiry) {
    throw Error("the certificate in {} expired on {}; the administrator can make a new one", path.string(),
                date_text(expiry));
  }
  return path;
}

std::atomic<uint64_t> changes_of_refusals = 0;

Guarded<std::vector<std::string>>& refused_serials() {
  static auto& serials = *new Guarded<std::vector<std::string>>;  // Threads may use it at exit.
  return serials;
}

int verify_for_a_node(int accepted, X509_STORE_CTX* check) {
  if (accepted != 0 &&
      std::ranges::count(refused_serials().get(), serial_of(X509_STORE_CTX_get0_cert(check))) != 0) {
    X509_STORE_CTX_set_error(check, X509_V_ERR_CERT_REVOKED);
    accepted = 0;
  }
  if (accepted == 0) {
    log_refusal(common_name_of(X509_STORE_CTX_get0_cert(check)),
                X509_verify_cert_error_string(X509_STORE_CTX_get_error(check)));
  }
  return accepted;
}

TlsContext make_context(const TlsIdentity& identity) {
  if (!identity.enabled()) return nullptr;
  const ForkGuard guard;
  TlsContext context(new asio::ssl::context(asio::ssl::context::tls), [](const asio::ssl::context* made) {
    const ForkGuard freeing;
    delete made;
  });
  identity.configure(*context->native_handle());
  return context;
}

}  // namespace

void TlsIdentity::configure(SSL_CTX& context) const {
  if (SSL_CTX_use_certificate_chain_file(&context, certificate_and_key.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(&context, certificate_and_key.c_str(), SSL_FILETYPE_PEM) != 1) {
    throw Error("{} doesn't hold a certificate and its key", certificate_and_key.string());
  }
  for (const Path& authority : {servers_authority, users_authority}) {
    if (!authority.empty() && SSL_CTX_load_verify_file(&context, authority.c_str()) != 1) {
      throw Error("{} doesn't hold a certificate", authority.string());
    }
  }
  SSL_CTX_set_min_proto_version(&context, TLS1_3_VERSION);
  // AES-128 is as strong as the certificates' curve, and cheaper than OpenSSL's first choice.
  SSL_CTX_set_ciphersuites(&context,
                           "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_num_tickets(&context, 0);
  SSL_CTX_set_verify(&context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT,
                     users_authority.empty() ? nullptr : verify_for_a_node);
}

int64_t TlsIdentity::expiry() const {
  int64_t first = INT64_MAX;
  for (const Path& file : {certificate_and_key, servers_authority, users_authority}) {
    if (!file.empty()) first = std::min(first, read_certificate(file).expiry());
  }
  return first;
}

TlsIdentity node_identity(const ClusterFile& cluster, NodeId id) {
  if (cluster.credentials.empty()) return {};
  const CredentialFiles files{cluster.credentials};
  return {readable(files.node(id)), readable(files.nodes_authority()), readable(files.users_authority())};
}

TlsIdentity client_identity(const ClusterFile& cluster) {
  if (cluster.credentials.empty()) return {};
  const CredentialFiles files{cluster.credentials};
  return {readable(files.client()), readable(files.nodes_authority()), {}};
}

TlsContext node_tls(const ClusterFile& cluster, NodeId id) {
  return make_context(node_identity(cluster, id));
}
TlsContext client_tls(const ClusterFile& cluster) { return make_context(client_identity(cluster)); }

void refuse_certificates(std::vector<std::string> serials) {
  if (serials == refused_serials().get()) return;
  refused_serials().set(std::move(serials));
  changes_of_refusals++;
}

uint64_t refusals_version() { return changes_of_refusals; }

std::string node_common_name(NodeId id) { return fmt::format("node:{}", id); }
bool is_a_nodes(std::string_view common_name) { return common_name.starts_with("node:"); }
std::optional<NodeId> node_named(const std::string& common_name) {
  if (!is_a_nodes(common_name)) return std::nullopt;
  const NodeId id = std::strtoul(&common_name[common_name.find(':') + 1], nullptr, 10);
  return common_name == node_common_name(id) ? std::optional(id) : std::nullopt;
}
std::string user_common_name(const User& user) { return fmt::format("user:{}:{}", user.name, user.key_id); }

std::string own_user_name(const ClusterFile& cluster) {
  if (cluster.credentials.empty()) return std::string(kDefaultUser);
  const std::string name = read_certificate(client_identity(cluster).certificate_and_key).common_name();
  if (name == kAdministratorName) return std::string(kAdministratorName);
  const size_t start = name.find(':') + 1;
  return name.substr(start, name.rfind(':') - start);
}

void log_refusal(const std::string& peer_name, std::string_view reason) {
  constexpr size_t kMostNames = 1000;  // Anyone can make up a certificate.
  static std::mutex mutex;
  static std::set<std::string> logged;
  const std::lock_guard lock(mutex);
  if (logged.size() < kMostNames && logged.insert(peer_name).second) {
    log_warning("refused {:?}: {}", peer_name.substr(0, 100), printable(reason));
  }
}

ShutOutNames shut_out_names(const Catalog& catalog) {
  ShutOutNames names;
  for (const auto& [name, user] : catalog.users) {
    if (user.revoked) names.insert(checksum(bytes_of(user_common_name(user))));
    for (const std::string& key_id : user.replaced_keys) {
      if (!key_id.empty()) {
        names.insert(checksum(bytes_of(user_common_name({.name = name, .key_id = key_id}))));
      } else if (name == kAdministratorName) {
        names.insert(checksum(bytes_of(name)));
      }
    }
  }
  return names;
}

Caller identify_caller(const Catalog& catalog, const std::string& common_name, const ShutOutNames& shut_out,
                       bool current) {
  const auto refusal = [&] {
    return Error("the certificate of \"{}\" is unknown or revoked; ask the administrator for another",
                 common_name);
  };
  const uint64_t digest = checksum(bytes_of(common_name));
  if (shut_out.contains(digest)) throw refusal();
  const auto renewed = catalog.users.find(std::string(kAdministratorName));
  if (common_name == kAdministratorName &&
      (renewed == catalog.users.end() || renewed->second.key_id.empty())) {
    return {Caller::Role::kAdministrator, common_name, common_name};
  }
  for (const auto& [id, member] : catalog.members) {
    if (common_name == node_common_name(id))
      return {Caller::Role::kNode, std::string(kAdministratorName), common_name};
  }
  for (const auto& [name, user] : catalog.users) {
    if (user.revoked || common_name != user_common_name(user)) continue;
    return {name == kAdministratorName ? Caller::Role::kAdministrator : Caller::Role::kUser, name,
            common_name};
  }
  if (current || shut_out_names(catalog).contains(digest)) throw refusal();
  throw Error("this node has yet to read the catalog, so it can't check the certificate of \"{}\"",
              common_name);
}

}  // namespace seamgrid
