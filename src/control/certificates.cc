#include "control/certificates.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <asio/ip/address.hpp>

#include "base/error.h"
#include "control/certificate_facts.h"

namespace seamgrid {
namespace {

constexpr int kSecret = 0600;
constexpr long kDaySeconds = 24L * 60 * 60;
constexpr long kValidDays = 3650;

template <class T>
using Owned = std::unique_ptr<T, void (*)(T*)>;
using Extensions = std::vector<std::pair<int, std::string>>;

template <class Result>
Result checked(Result result) {
  if (!result) {
    const char* const reason = ERR_reason_error_string(ERR_get_error());
    throw Error("can't make a certificate: {}", reason != nullptr ? reason : "OpenSSL gave no reason");
  }
  return result;
}

struct Holder {
  Owned<X509> certificate{nullptr, X509_free};
  Owned<EVP_PKEY> key{nullptr, EVP_PKEY_free};
};

template <class Write>
std::string pem_text(Write write) {
  const Owned<BIO> out(checked(BIO_new(BIO_s_mem())), BIO_free_all);
  checked(write(out.get()));
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(out.get(), &data);
  return {data, size};
}

std::string public_pem(const Holder& holder) {
  return pem_text([&](BIO* out) { return PEM_write_bio_X509(out, holder.certificate.get()); });
}

std::string secret_pem(const Holder& holder) {
  return public_pem(holder) + pem_text([&](BIO* out) {
           return PEM_write_bio_PrivateKey(out, holder.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
         });
}

Holder read_signer(const Path& path) {
  if (!std::filesystem::exists(path)) {
    throw Error("{} is missing; run this where `seamgrid credentials` was first run", path.string());
  }
  const Bytes text = read_file(path);
  const Owned<BIO> in(BIO_new_mem_buf(text.data(), text.size()), BIO_free_all);
  Holder signer;
  signer.certificate.reset(PEM_read_bio_X509(in.get(), nullptr, nullptr, nullptr));
  signer.key.reset(PEM_read_bio_PrivateKey(in.get(), nullptr, nullptr, nullptr));
  if (!signer.certificate || !signer.key)
    throw Error("{} doesn't hold a certificate and its key", path.string());
  return signer;
}

/// Without a signer, the certificate signs itself.
Holder issue(const std::string& common_name, const Holder* signer, Extensions extensions) {
  Holder holder;
  holder.key.reset(checked(EVP_EC_gen("P-256")));
  holder.certificate.reset(checked(X509_new()));
  X509* const certificate = holder.certificate.get();
  const Holder& issuer = signer != nullptr ? *signer : holder;

  const Owned<BIGNUM> serial(checked(BN_new()), BN_free);
  checked(BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY));
  checked(BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)));
  checked(X509_set_version(certificate, X509_VERSION_3));
  checked(ASN1_TIME_set(X509_getm_notBefore(certificate), 0));  // A machine's clock may have been reset.
  checked(X509_gmtime_adj(X509_getm_notAfter(certificate), kValidDays * kDaySeconds));
  checked(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
                                     bytes_of(common_name).data(), common_name.size(), -1, 0));
  checked(X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())));
  checked(X509_set_pubkey(certificate, holder.key.get()));

  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_basic_constraints, signer ? "critical,CA:FALSE" : "critical,CA:TRUE,pathlen:0");
  extensions.emplace_back(NID_key_usage, signer ? "critical,digitalSignature" : "critical,keyCertSign");
  if (signer != nullptr) extensions.emplace_back(NID_authority_key_identifier, "keyid");
  X509V3_CTX context;
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [kind, value] : extensions) {
    const Owned<X509_EXTENSION> extension(
        checked(X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str())), X509_EXTENSION_free);
    checked(X509_add_ext(certificate, extension.get(), -1));
  }
  checked(X509_sign(certificate, issuer.key.get(), EVP_sha256()));
  return holder;
}

std::string node_certificate(const CredentialFiles& files, const Member& node) {
  std::error_code not_numeric;
  asio::ip::make_address(node.host, not_numeric);
  const Holder signer = read_signer(files.nodes_signer());
  return secret_pem(issue(node_common_name(node.id), &signer,
                          {{NID_ext_key_usage, "serverAuth,clientAuth"},
                           {NID_subject_alt_name, (not_numeric ? "DNS:" : "IP:") + node.host}}));
}

/// It can't serve, so no node or client would take its holder for a node that it dialled.
std::string client_certificate(const CredentialFiles& files, const std::string& common_name) {
  const Holder signer = read_signer(files.users_signer());
  return secret_pem(issue(common_name, &signer, {{NID_ext_key_usage, "clientAuth"}}));
}

bool is_valid(const Path& file) { return std::time(nullptr) < read_certificate(file).expiry(); }

CredentialFiles files_of(const ClusterFile& cluster) {
  if (cluster.credentials.empty()) {
    throw Error(
        "this cluster has no credentials; before its first start, put `credentials = \"credentials\"` at "
        "the top of its file, or use `seamgrid up --tls`");
  }
  return {cluster.credentials};
}

}  // namespace

std::vector<Path> make_credentials(const ClusterFile& cluster, const std::vector<std::string>& revoked) {
  namespace fs = std::filesystem;
  const CredentialFiles files = files_of(cluster);
  std::vector<Path> made;
  const auto write = [&](const Path& path, int mode, const auto& contents) {
    make_directories(path.parent_path());
    replace_file(path, bytes_of(contents()), mode);
    made.push_back(path);
  };
  const auto make = [&](const Path& path, int mode, const auto& contents) {
    if (!fs::exists(path)) write(path, mode, contents);
  };
  const auto make_authority = [&](const Path& certificate, const Path& signer, const std::string& name) {
    if (fs::exists(certificate)) return;  // A new key would not match it.
    make(signer, kSecret, [&] { return secret_pem(issue(name, nullptr, {})); });
    make(certificate, 0644, [&] { return public_pem(read_signer(signer)); });
  };
  make_authority(files.nodes_authority(), files.nodes_signer(), "Seamgrid nodes");
  // A client's folder has only the nodes' authority, and no node would trust one for users that was made
  // there.
  if (!fs::exists(files.users_authority())) read_signer(files.nodes_signer());
  make_authority(files.users_authority(), files.users_signer(), "Seamgrid users");
  for (const Path& authority : {files.nodes_authority(), files.users_authority()}) {
    if (is_valid(authority)) continue;
    throw Error(
        "the authority in {} expired on {}, so nothing that it signs works; stop every node, move {} away, "
        "and run `seamgrid credentials` to make new ones",
        authority.string(), date_text(read_certificate(authority).expiry()), files.directory.string());
  }
  for (const Member& node : cluster.nodes) {
    const Path file = files.node(node.id);
    const auto contents = [&] { return node_certificate(files, node); };
    if (fs::exists(file) && !(is_valid(file) && read_certificate(file).is_for(node.host) &&
                              std::ranges::count(revoked, read_certificate(file).serial()) == 0))
      write(file, kSecret, contents);
    make(file, kSecret, contents);
  }
  make(files.client(), kSecret, [&] { return client_certificate(files, std::string(kAdministratorName)); });
  return made;
}

Bytes revocation_list(const TlsIdentity& node, const std::vector<std::string>& serials) {
  const Holder signer = read_signer(node.certificate_and_key);
  const Owned<X509_CRL> list(checked(X509_CRL_new()), X509_CRL_free);
  const Owned<ASN1_TIME> now(checked(X509_gmtime_adj(nullptr, 0)), ASN1_TIME_free);
  checked(X509_CRL_set_version(list.get(), X509_CRL_VERSION_2));
  checked(X509_CRL_set_issuer_name(list.get(), X509_get_issuer_name(signer.certificate.get())));
  checked(X509_CRL_set1_lastUpdate(list.get(), now.get()));
  checked(X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(signer.certificate.get())));
  for (const std::string& serial : serials) {
    const Owned<ASN1_INTEGER> number(checked(s2i_ASN1_INTEGER(nullptr, ("0x" + serial).c_str())),
                                     ASN1_INTEGER_free);
    X509_REVOKED* const entry = checked(X509_REVOKED_new());
    checked(X509_CRL_add0_revoked(list.get(), entry));
    checked(X509_REVOKED_set_serialNumber(entry, number.get()));
    checked(X509_REVOKED_set_revocationDate(entry, now.get()));
  }
  checked(X509_CRL_sign(list.get(), signer.key.get(), EVP_sha256()));
  Bytes encoded(checked(std::max(i2d_X509_CRL(list.get(), nullptr), 0)));
  uint8_t* out = encoded.data();
  i2d_X509_CRL(list.get(), &out);
  return encoded;
}

std::string issue_user_certificate(const ClusterFile& cluster, const User& user) {
  constexpr size_t kMaxNameBytes = 40;  // A common name has 64, and holds the key id too.
  check_name("user's name", user.name);
  if (user.name.size() > kMaxNameBytes) {
    throw Error("the user's name has {} bytes, but a certificate holds at most {}", user.name.size(),
                kMaxNameBytes);
  }
  return client_certificate(files_of(cluster), user_common_name(user));
}

Path write_user_bundle(const ClusterFile& cluster, const std::string& certificate, const Path& directory) {
  ClusterFile own = cluster;
  own.credentials = std::filesystem::absolute(directory) / "credentials";
  const CredentialFiles files{own.credentials};
  std::filesystem::create_directories(files.directory);
  replace_file(files.nodes_authority(), read_file(files_of(cluster).nodes_authority()));
  replace_file(files.client(), bytes_of(certificate), kSecret);
  write_cluster_file(directory / "cluster.toml", own);
  return directory / "cluster.toml";
}

}  // namespace seamgrid
